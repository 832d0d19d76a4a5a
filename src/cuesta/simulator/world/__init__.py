"""The simulated fleet: layout, radio, collars and network server. No I/O; time is an argument."""
