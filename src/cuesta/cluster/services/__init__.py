"""The supervised server processes of a local cluster."""
