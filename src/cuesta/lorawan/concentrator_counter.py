"""A gateway's concentrator counts microseconds. A reception's `context` ends with that counter's value.

The context has 4 bytes, or 16 from Basics Station. A downlink can be timed relative to it without GPS.
"""

from math import remainder

CONTEXT_LENGTHS = (4, 16)
CONTEXT_DELAY_S = 1  # A frame starts this long after its context. Basics Station accepts only whole seconds.

_TICKS_PER_SECOND = 1_000_000
_COUNTER_BYTES = 4
_PERIOD_TICKS = 1 << 8 * _COUNTER_BYTES


def shift_context(context: bytes, duration_s: float) -> bytes:
    """Return the context of an uplink that ends `duration_s` later."""
    value = int.from_bytes(context) + round(duration_s * _TICKS_PER_SECOND)
    return (value % (1 << 8 * len(context))).to_bytes(len(context))


def compute_elapsed_s(first_context: bytes, second_context: bytes) -> float:
    """Return the time from the first context to the second. They must be less than 35 minutes apart."""
    ticks = int.from_bytes(second_context[-_COUNTER_BYTES:]) - int.from_bytes(first_context[-_COUNTER_BYTES:])
    return remainder(ticks, _PERIOD_TICKS) / _TICKS_PER_SECOND
