"""Background tasks, the clock, and supervision of the event loop."""
