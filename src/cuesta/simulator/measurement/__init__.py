"""Measures the latencies that clients see, and where the machines and the database spend their time."""
