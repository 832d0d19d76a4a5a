"""Checks a recorded history against the promises. Shares no code with the backend or the simulator."""
