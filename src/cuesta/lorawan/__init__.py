"""Airtime, regional parameters, duty-cycle accounting and network server events. No I/O."""
