"""Continuous archiving to object storage, and point-in-time recovery (journal/wal-archive.md)."""
