"""The ranches that a node holds in memory."""
