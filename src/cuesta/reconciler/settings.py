"""The delivery policy, and what the backend must be told about the radio network."""

from dataclasses import dataclass
from enum import StrEnum


class SchedulerName(StrEnum):
    AIRTIME = "airtime"
    GREEDY = "greedy"
    WINDOW = "window"


class EncodingName(StrEnum):
    DELTA = "delta"  # Compact, or one fragment relative to a fence that the collar holds.
    COMPACT = "compact"
    RAW = "raw"


@dataclass(frozen=True)
class DeliverySettings:
    region: str = "EU868"
    rx2_spreading_factor: int = 9
    max_downlinks_per_minute: int = 6  # Per gateway; 0 means no limit.
    duty_cycle_model: str = "sliding_hour"
    scheduler: SchedulerName = SchedulerName.AIRTIME
    encoding: EncodingName = EncodingName.DELTA
    poll_hints: bool = True
    large_fragments: bool = False
