"""Reads collars: their states, keys, ear tags and counts."""
