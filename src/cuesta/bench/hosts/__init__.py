"""Runs load generators and measurements on the hosts of a benchmark."""
