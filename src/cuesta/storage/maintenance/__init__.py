"""Migrations, the fleet key and retention."""
