"""The positions that collars have reported."""
