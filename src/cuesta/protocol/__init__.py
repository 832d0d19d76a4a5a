"""The collar protocol, as specified in docs/protocol.md. No I/O."""
