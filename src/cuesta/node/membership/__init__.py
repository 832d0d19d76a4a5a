"""Which ranches this node serves, and the coordinator that places them."""
