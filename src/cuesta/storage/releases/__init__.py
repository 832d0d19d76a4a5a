"""Releases across ranches (journal/releases-across-ranches.md).

A request selects herds without a lock, and commits one task for each ranch. Any process then applies a task,
under its ranch's lock. So does every operation on that ranch's plans, before its own change.
"""
