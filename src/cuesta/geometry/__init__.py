"""Fence validation, warnings, derived fences, and file import and export."""
