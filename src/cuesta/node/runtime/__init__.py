"""Batching, garbage collection, and supervision of the node's database."""
