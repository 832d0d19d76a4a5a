"""The delivery policy, and what the backend must be told about the radio network."""

from dataclasses import dataclass
from enum import StrEnum
from math import inf
from typing import Literal

from cuesta.lorawan.duty_cycle import DutyCycleModel
from cuesta.lorawan.regions import RegionName


class SchedulerName(StrEnum):
    AIRTIME = "airtime"
    GREEDY = "greedy"
    WINDOW = "window"


class EncodingName(StrEnum):
    DELTA = "delta"  # Compact, or one fragment relative to a fence that the collar holds.
    COMPACT = "compact"
    RAW = "raw"


@dataclass(frozen=True, eq=False)  # Hashed by identity, because each uplink uses it as a cache key.
class DeliverySettings:
    network_server: Literal["tts", "chirpstack"] = "tts"
    region: RegionName = "EU868"
    rx2_spreading_factor: int = 9
    max_downlinks_per_minute: int = 6  # Per gateway; 0 means no limit.
    duty_cycle_model: DutyCycleModel = "sliding_hour"
    # Whether the network server or its gateways refuse a frame beyond the duty cycle, and then try RX2.
    # None selects the server's default: The Things Stack does, and ChirpStack does not.
    network_enforces_duty_cycle: bool | None = None
    scheduler: SchedulerName = SchedulerName.AIRTIME
    encoding: EncodingName = EncodingName.DELTA
    poll_hints: bool = True
    # Sizes fragments for protocol 1 collars to the data rate, up to 242 bytes, so that most fences take one
    # downlink. It is off because those collars cannot announce that they accept such frames. Turn it on if
    # all of them do. See journal/large-fragments.md.
    large_fragments: bool = False

    @property
    def max_downlink_rate(self) -> float:
        """A gateway's limit in downlinks per second."""
        return self.max_downlinks_per_minute / 60 or inf

    @property
    def is_duty_cycle_enforced(self) -> bool:
        if self.network_enforces_duty_cycle is None:
            return self.network_server == "tts"
        return self.network_enforces_duty_cycle
