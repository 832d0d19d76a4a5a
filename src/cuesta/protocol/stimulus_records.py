"""The stimulus counters of a report, as the reconciler passes them to storage."""

from msgspec import Struct


class StimulusReading(Struct, frozen=True, gc=False):
    """Both counts are cumulative, and wrap."""

    dev_eui: str
    report_number: int
    read_at: float
    cue_count: int
    pulse_count: int
