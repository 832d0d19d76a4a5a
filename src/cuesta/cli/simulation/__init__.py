"""Commands that simulate, load and check a cluster."""
