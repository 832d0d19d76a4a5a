"""Decides what a report adds to the log of a collar that was retired before the report arrived.

The report is observed by the owner's rules, from the collar's last contact. That contact stays unchanged.
"""

from msgspec import structs

from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.lorawan.events import Uplink
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Report
from cuesta.protocol.retirement_records import Retirement
from cuesta.reports.legacy.tracker import LegacyTracker
from cuesta.reports.tracking import Novelty, ObservedCollar, Reading


def observe_retired_report(
    collar: ObservedCollar,
    tracker: LegacyTracker,
    retirement: Retirement,
    uplink: Uplink,
    report: Report,
    now: float,
) -> list[ContainmentReport]:
    """Return the entries for the collar's log: none, or that of `report` and the possible returns."""
    record, order = collar.record, tracker.order

    # The age of the last contact's timestamp is a delay or a slow clock. Without proof, it is a delay.
    tracker.detect_slow_clock(collar, report, uplink.received_at, now)
    earliest_time = uplink.received_at + order.clock_offset_s
    latest_time = earliest_time + (record.last_seen_at - order.reported_at if order.reported_at else 0)
    if earliest_time > retirement.retired_at:  # The offset can be from a delay of over an hour.
        earliest_time = min(earliest_time, uplink.received_at)
    is_prompt = (
        order.has_slow_clock(now - uplink.received_at) and abs(now - latest_time) <= MAX_WEBHOOK_LATENCY_S
    )
    sent_at = latest_time if is_prompt else earliest_time
    # After its retirement, a collar that leaves its fence is being carried away.
    if earliest_time <= retirement.pruned_until or sent_at > retirement.retired_at:
        return []

    if (frame_gap := order.accept_uplink(uplink, retirement.retired_at)) is None:
        tracker.observe_earlier_report(collar, uplink, report, retirement.retired_at)
    else:
        if order.precedes_latest(uplink.received_at):  # The clock has stepped back by an unknown duration.
            latest_time = now
        tracker.observe_report(collar, uplink, Reading(Novelty.LATEST, report, frame_gap, report), sent_at)
    entries = list(collar.observation.unsaved_reports)
    if latest_time > retirement.retired_at:
        entries = [structs.replace(entry, is_time_estimated=True) for entry in entries]
    return [*order.possible_returns, *entries] if entries else []
