"""The grid on which slotted uplinks start. Frames then overlap only if they share a slot."""

# The key is the spreading factor at 125 kHz. journal/collar-protocol-2.md compares other lengths.
SLOT_DURATIONS_MS = {7: 100, 8: 160, 9: 260, 10: 460, 11: 880, 12: 1740}


def find_slot_start_ms(earliest_unix_ms: int, spreading_factor: int) -> int:
    """Return the first slot boundary at or after `earliest_unix_ms`."""
    return earliest_unix_ms + -earliest_unix_ms % SLOT_DURATIONS_MS[spreading_factor]
