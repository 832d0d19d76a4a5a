"""Edits, plans and their rollouts."""
