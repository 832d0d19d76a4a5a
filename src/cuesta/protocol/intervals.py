"""The intervals between a collar's reports that the backend expects.

The simulator and the load generator have their own values, because they take nothing from the backend.
"""

IDLE_INTERVAL_S = 300.0
TRANSFER_INTERVAL_S = 30.0  # While a fence is partly received.
INTERVAL_JITTER = 0.1  # A fraction of those two intervals.
MIN_INTERVAL_S = 10.0  # The shortest that a poll hint requests: just after the receive windows have closed.
