"""Connections and transactions on a replicated PostgreSQL cluster."""
