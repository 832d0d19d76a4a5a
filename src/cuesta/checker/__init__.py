"""Checks a recorded history against promises P1 to P5. Shares no code with the backend or the simulator."""
