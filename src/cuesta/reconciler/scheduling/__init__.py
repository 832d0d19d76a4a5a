"""Which uplinks are answered with a fragment, and with which poll hint."""
