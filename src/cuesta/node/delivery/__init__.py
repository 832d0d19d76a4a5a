"""Writes the reconcilers' downlinks to the network server."""
