"""Which nodes are live, and the table of each ranch's owner and standby."""
