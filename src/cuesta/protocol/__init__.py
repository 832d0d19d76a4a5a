"""The collar protocol, as specified in docs/firmware/protocol.md. No I/O."""
