"""Connects the simulated cells to a real cluster: processes, sockets, clocks, faults and the history."""
