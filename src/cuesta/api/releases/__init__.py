"""Releases across ranches: their routes, and the passes that apply their tasks."""
