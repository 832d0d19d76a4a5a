"""Runs load balancers, backend nodes and PostgreSQL as local processes, and configures real hosts."""
