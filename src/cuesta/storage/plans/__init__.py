"""The records of plans: changes, edits and versions."""
