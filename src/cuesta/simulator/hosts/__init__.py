"""Runs the steps of a benchmark or a simulation on other hosts."""
