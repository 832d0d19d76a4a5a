"""Clients for the requests that a node sends for each uplink (journal/http-clients.md)."""
