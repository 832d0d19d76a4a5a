"""What the timestamp of an uplink's webhook shows about the time of that uplink."""

from cuesta.protocol.intervals import IDLE_INTERVAL_S, INTERVAL_JITTER
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment

MAX_WEBHOOK_LATENCY_S = 5.0  # This includes the skew of synchronised clocks.
MAX_WEBHOOK_DELAY_S = 3600.0  # A live uplink with an older timestamp shows a wrong clock, not a backlog.
# Retried webhooks also keep pace with the backend's clock, but a live uplink soon interrupts them.
MIN_RESTART_DURATION_S = 2 * IDLE_INTERVAL_S * (1 - INTERVAL_JITTER)


def convert_timestamp(timestamp: float, now: float) -> float:
    """Return an uplink's time on the backend's clock: its `timestamp` if that is plausible, else `now`."""
    return timestamp if now - MAX_WEBHOOK_LATENCY_S <= timestamp <= now else now


def is_delayed_walk(report: ContainmentReport) -> bool:
    """Return whether `report` is `NOT_ENTERED`, and so late that no saved contact may show its time."""
    return (
        report.containment is Containment.NOT_ENTERED
        and not report.is_time_estimated
        and MAX_WEBHOOK_LATENCY_S < report.arrived_at - report.reported_at < MAX_WEBHOOK_DELAY_S
    )


def have_equal_ages(first: ContainmentReport, second: ContainmentReport) -> bool:
    """Return whether the timestamps were equally old on arrival, as those of a wrong clock are."""
    drift_s = second.arrived_at - first.arrived_at - (second.timestamp - first.timestamp)
    return abs(drift_s) <= MAX_WEBHOOK_LATENCY_S
