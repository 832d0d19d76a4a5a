"""Predicts a dawn rush by running the real reconciler on a simulated copy of the observed fleet.

A node runs this package as a separate program, and imports only its `inputs`.
"""
