"""Edits, with their progress, rollouts and proofs."""
