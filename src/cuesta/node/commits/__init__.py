"""Writes what collars report to the database, in batches that the node's ranches share."""
