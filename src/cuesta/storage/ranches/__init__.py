"""Ranches, with their map features, tokens and events."""
