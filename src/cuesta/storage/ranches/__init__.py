"""Ranches, with their map features and events."""
