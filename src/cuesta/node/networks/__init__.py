"""The networks as a node uses them."""
