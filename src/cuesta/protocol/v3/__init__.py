"""What protocol 3 adds to protocol 2. See docs/firmware/protocol-3.md and protocol-groups.md."""
