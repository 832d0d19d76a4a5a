"""Measures where the machines and the database spend their time."""
