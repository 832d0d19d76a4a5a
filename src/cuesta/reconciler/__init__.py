"""Desired against reported state, and the scheduler: events in, commands out. No I/O."""
