"""Backup files: writing them, and restoring a database from them."""
