"""How a node shares what it knows about gateways with the other nodes."""
