"""Which nodes are alive, and which of them owns each ranch."""
