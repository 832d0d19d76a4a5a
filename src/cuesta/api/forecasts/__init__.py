"""Forecasts: their routes, their input, and the process that computes them."""
