"""The progress of edits, herds and releases."""
