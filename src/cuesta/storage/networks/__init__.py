"""The stored networks, and the ranches that use them."""
