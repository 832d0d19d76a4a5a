"""Collars: their registration, state, contacts and receipts."""
