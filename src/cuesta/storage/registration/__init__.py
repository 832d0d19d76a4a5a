"""The life cycle of collars: registration, keys, replacement, transfer and retirement."""
