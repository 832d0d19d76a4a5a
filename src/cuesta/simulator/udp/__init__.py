"""Runs the simulated collars and gateways behind a real network server, over the Semtech UDP protocol."""
