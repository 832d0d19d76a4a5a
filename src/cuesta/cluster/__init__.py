"""Runs load balancers, backend nodes and PostgreSQL as local processes."""
