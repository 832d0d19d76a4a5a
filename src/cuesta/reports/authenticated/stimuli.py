"""Dates the stimulus counters of an authentic report."""

from cuesta.domain.timestamps import MAX_WEBHOOK_DELAY_S
from cuesta.lorawan.events import Uplink
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.protocol.v3.report import REPORT_PORT, Stimuli
from cuesta.protocol.v3.report_codec import decode_report


def has_stimuli(uplink: Uplink) -> bool:
    """`uplink` must have a well-formed report, which need not be authentic."""
    return uplink.port == REPORT_PORT and decode_report(uplink.payload).stimuli is not None


def read_stimuli(
    uplink: Uplink, stimuli: Stimuli | None, report_number: int, now: float, *, is_latest: bool
) -> tuple[StimulusReading, ...]:
    """Return the report's reading, if it has one.

    An old timestamp can be from a slow clock. The latest report is then dated by its arrival, and an earlier
    one is left out, because it cannot be dated.
    """
    is_old = uplink.received_at < now - MAX_WEBHOOK_DELAY_S
    if stimuli is None or (is_old and not is_latest):
        return ()
    read_at = now if is_old else min(uplink.received_at, now)
    return (StimulusReading(uplink.dev_eui, report_number, read_at, stimuli.cue_count, stimuli.pulse_count),)
