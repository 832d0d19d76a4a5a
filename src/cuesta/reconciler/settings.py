"""The delivery policy, and what the backend must be told about the radio network."""

from dataclasses import dataclass
from enum import StrEnum
from functools import cached_property
from math import inf

from cuesta.lorawan.duty_cycle import DutyCycleModel
from cuesta.lorawan.regions import REGIONS, RegionName
from cuesta.lorawan.server_profiles import SERVER_PROFILES, ServerName, ServerProfile
from cuesta.protocol.capabilities import MIN_DOWNLINK_BYTES

_ANSWER_LEAD_TIME_S = 1.5


class SchedulerName(StrEnum):
    AIRTIME = "airtime"
    GREEDY = "greedy"
    WINDOW = "window"


class EncodingName(StrEnum):
    # This uses the compact encoding, or one fragment relative to a fence that the collar holds.
    DELTA = "delta"
    COMPACT = "compact"
    RAW = "raw"


# An instance is hashed by identity, because each uplink uses it as a cache key.
@dataclass(frozen=True, eq=False)
class DeliverySettings:
    network_server: ServerName = "tts"
    region: RegionName = "EU868"
    rx2_spreading_factor: int = 9
    rx1_delay_s: int = 5  # The devices' RX1 delay. With 0, no enqueue is delayed to select RX2.
    rx_window: int = 0  # ChirpStack's setting: 1 for RX1 only, 2 for RX2 only, and 0 for both.
    downlink_tx_power_dbm: int = -1  # ChirpStack's setting. With -1, the region's power applies.
    # The limit applies to each gateway. With 0, each gateway's limit is learned, if it has one.
    max_downlinks_per_minute: int = 0
    duty_cycle_model: DutyCycleModel = "sliding_hour"
    basics_station: bool = False  # The gateways run LoRa Basics Station, which enforces off times of its own.
    # This says whether the network server or its gateways refuse a frame beyond the duty cycle, and then try
    # RX2. None selects the server's default: The Things Stack does, and ChirpStack does not.
    network_enforces_duty_cycle: bool | None = None
    scheduler: SchedulerName = SchedulerName.AIRTIME
    encoding: EncodingName = EncodingName.DELTA
    poll_hints: bool = True
    group_delivery: bool = True  # With False, all collars leave their groups.
    # This sizes fragments for protocol 1 collars to the data rate, up to 242 bytes, so that most fences take
    # one downlink. It is off because those collars cannot announce that they accept such frames. Turn it on
    # if all of them do. See journal/large-fragments.md.
    large_fragments: bool = False

    def __post_init__(self) -> None:
        region = REGIONS[self.region]
        data_rate = region.get_rx2_channel(self.rx2_spreading_factor).data_rate
        if (limit := region.downlink_payload_limits.get(data_rate, 0)) < MIN_DOWNLINK_BYTES:
            raise ValueError(
                f"in {self.region}, rx2_spreading_factor {self.rx2_spreading_factor} carries {limit} bytes, "
                f"but a fragment needs {MIN_DOWNLINK_BYTES}; set RX2 to SF9 (DR3) here and on the server"
            )
        has_short_rx1 = min(region.downlink_payload_limits.values()) < MIN_DOWNLINK_BYTES
        if has_short_rx1 and not self.profile.selects_window and self.rx_window != 2:
            raise ValueError(
                f"in {self.region}, {self.network_server} discards a fragment that RX1 cannot carry at SF10; "
                "set rx_window to 2 here and on the server"
            )

    def is_outside_region(self, uplink_frequency_hz: int) -> bool:
        """A frequency of 0 is unknown."""
        return uplink_frequency_hz != 0 and uplink_frequency_hz not in REGIONS[self.region].uplink_range_hz

    @property
    def max_downlink_rate(self) -> float:
        """Return a gateway's limit in downlinks per second."""
        return self.max_downlinks_per_minute / 60 or inf

    @property
    def min_answer_delay_s(self) -> float:
        """Return the time after an uplink before which ChirpStack passes no answer to a gateway."""
        return self.rx1_delay_s - _ANSWER_LEAD_TIME_S

    @property
    def has_off_times(self) -> bool:
        return self.basics_station or self.duty_cycle_model == "off_time"

    @property
    def max_eirp_dbm(self) -> float:
        return self.downlink_tx_power_dbm if self.downlink_tx_power_dbm >= 0 else inf

    @cached_property
    def profile(self) -> ServerProfile:
        return SERVER_PROFILES[self.network_server]

    @cached_property
    def must_enforce_duty_cycle(self) -> bool:
        """Return whether the region has a duty cycle that only the backend can keep."""
        sub_bands = REGIONS[self.region].sub_bands
        return not self.is_duty_cycle_enforced and any(sub_band.duty_cycle < 1 for sub_band in sub_bands)

    @cached_property
    def reads_downlink_counters(self) -> bool:
        return self.must_enforce_duty_cycle and self.profile.has_downlink_counters

    @cached_property
    def is_duty_cycle_enforced(self) -> bool:
        if self.network_enforces_duty_cycle is None:
            return self.profile.enforces_duty_cycle or self.basics_station
        return self.network_enforces_duty_cycle
