"""Renders, installs and checks the three hosts of a production deployment."""
