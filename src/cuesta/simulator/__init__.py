"""Simulates a fleet of collars, its radio network and its farmers against a real cluster."""
