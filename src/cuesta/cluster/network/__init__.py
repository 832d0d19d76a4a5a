"""Loopback addresses for services, and partitions between them."""
