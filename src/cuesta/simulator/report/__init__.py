"""Computes report.json from the results of a run, and renders report.html."""
