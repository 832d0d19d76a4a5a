"""Regional parameters for Class A, with an RX1 data rate offset of 0.

Payload limits are application bytes in a frame without MAC commands. Only the 125 kHz uplink channels are
listed. AU915 has its default uplink dwell time limit, which excludes SF11 and SF12. AS923-1 has no limit, and
AS923-1-DWELL has one of 400 ms in both directions. Neither has a duty cycle, as in Australia and New Zealand.
"""

from math import inf
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from cuesta.lorawan.airtime import DataRate

RegionName = Literal["EU868", "US915", "AU915", "AS923-1", "AS923-1-DWELL"]

RX2_OFFSET_S = 1.0  # RX2 opens this long after RX1.
JOIN_ACCEPT_DELAY_S = 5.0  # The RX1 delay of a join accept, in every region.
UPLINK_CHANNEL_SPACING_HZ = 200_000
# The lowest limit of any data rate in any region, that of SF10 under the dwell time limit.
MIN_PAYLOAD_LIMIT_BYTES = 11
MAX_MAC_COMMAND_BYTES = 15  # MAC commands take up to this much of a frame that also has a payload.
_US915_MAX_EIRP_DBM = 30.0


class SubBand(NamedTuple):
    """A frequency range with its own regulatory limits. A `duty_cycle` of 1 means no limit."""

    min_frequency_hz: int
    max_frequency_hz: int
    duty_cycle: float
    gateway_eirp_dbm: float


class Channel(NamedTuple):
    frequency_hz: int
    data_rate: DataRate


class Region(Struct, frozen=True):
    name: RegionName
    uplink_frequencies_hz: tuple[int, ...]  # A network with N channels uses the first N.
    rx1_frequencies_hz: tuple[int, ...]  # Empty if RX1 uses the uplink's channel.
    rx2_frequency_hz: int
    downlink_bandwidth_hz: int
    uplink_data_rates: tuple[DataRate, ...]  # The position in this tuple is the data rate index.
    uplink_payload_limits: dict[DataRate, int]  # This has only the data rates that the dwell time permits.
    downlink_payload_limits: dict[DataRate, int]
    uplink_dwell_time_s: float | None
    device_eirp_dbm: float
    sub_bands: tuple[SubBand, ...]
    uplink_range_hz: range  # Every channel plan of the region lies within it.

    @property
    def max_uplink_spreading_factor(self) -> int:
        return max(data_rate.spreading_factor for data_rate in self.uplink_payload_limits)

    def get_rx1_channel(self, uplink_frequency_hz: int, uplink_data_rate: DataRate) -> Channel:
        if not self.rx1_frequencies_hz:
            return Channel(uplink_frequency_hz, uplink_data_rate)
        offset = round((uplink_frequency_hz - self.uplink_frequencies_hz[0]) / UPLINK_CHANNEL_SPACING_HZ)
        return Channel(
            self.rx1_frequencies_hz[offset % len(self.rx1_frequencies_hz)],
            DataRate(uplink_data_rate.spreading_factor, self.downlink_bandwidth_hz),
        )

    def get_rx2_channel(self, spreading_factor: int) -> Channel:
        return Channel(self.rx2_frequency_hz, DataRate(spreading_factor, self.downlink_bandwidth_hz))

    def select_gateway_eirp_dbm(self, frequency_hz: int, configured_dbm: float) -> float:
        """`configured_dbm` is inf for the default. Only in US915 is the default below the legal limit."""
        default_dbm = self.get_sub_band(frequency_hz).gateway_eirp_dbm
        limit_dbm = _US915_MAX_EIRP_DBM if self.name == "US915" else default_dbm
        return default_dbm if configured_dbm == inf else min(configured_dbm, limit_dbm)

    def get_sub_band(self, frequency_hz: int) -> SubBand:
        """Return the sub-band that contains `frequency_hz`. Raise ValueError if there is none."""
        for sub_band in self.sub_bands:
            if sub_band.min_frequency_hz <= frequency_hz < sub_band.max_frequency_hz:
                return sub_band
        raise ValueError(f"frequency {frequency_hz} Hz is outside the sub-bands of {self.name}")


def _list_data_rates(max_spreading_factor: int, bandwidth_hz: int) -> tuple[DataRate, ...]:
    return tuple(DataRate(factor, bandwidth_hz) for factor in range(max_spreading_factor, 6, -1))


def _list_fixed_plan_frequencies(first_frequency_hz: int) -> tuple[int, ...]:
    """List 64 channels, starting with channels 8 to 15, which 8-channel gateways use by convention."""
    return tuple(first_frequency_hz + (index + 8) % 64 * UPLINK_CHANNEL_SPACING_HZ for index in range(64))


_EU868_DATA_RATES = (*_list_data_rates(12, 125_000), DataRate(7, 250_000))
_EU868_LIMITS = dict(zip(_EU868_DATA_RATES, (51, 51, 51, 115, 242, 242, 242), strict=True))
_DWELL_LIMITED_DATA_RATES = (*_list_data_rates(10, 125_000), DataRate(8, 500_000))
_DWELL_LIMITS = dict(zip(_DWELL_LIMITED_DATA_RATES, (11, 53, 125, 242, 242), strict=True))
_AS923_LIMITS = dict(zip(_EU868_DATA_RATES, (51, 51, 115, 115, 242, 242, 242), strict=True))
_AS923_DWELL_LIMITS = dict(zip(_EU868_DATA_RATES[2:], (11, 53, 125, 242, 242), strict=True))
_WIDEBAND_LIMITS = dict(zip(_list_data_rates(12, 500_000), (53, 129, 242, 242, 242, 242), strict=True))
_WIDEBAND_FREQUENCIES_HZ = tuple(923_300_000 + index * 600_000 for index in range(8))

EU868 = Region(
    name="EU868",
    uplink_frequencies_hz=(
        *range(868_100_000, 868_500_001, UPLINK_CHANNEL_SPACING_HZ),
        *range(867_100_000, 867_900_001, UPLINK_CHANNEL_SPACING_HZ),
    ),
    rx1_frequencies_hz=(),
    rx2_frequency_hz=869_525_000,
    downlink_bandwidth_hz=125_000,
    uplink_data_rates=_EU868_DATA_RATES,
    uplink_payload_limits=_EU868_LIMITS,
    downlink_payload_limits=_EU868_LIMITS,
    uplink_dwell_time_s=None,
    device_eirp_dbm=16.0,
    sub_bands=(
        SubBand(865_000_000, 868_000_000, 0.01, 16.0),
        SubBand(868_000_000, 868_600_000, 0.01, 16.0),
        SubBand(869_400_000, 869_650_000, 0.1, 29.0),
        SubBand(863_000_000, 865_000_000, 0.001, 16.0),
        SubBand(868_700_000, 869_200_000, 0.001, 16.0),
        SubBand(869_700_000, 870_000_000, 0.01, 16.0),
    ),
    uplink_range_hz=range(863_000_000, 870_000_000),
)

US915 = Region(
    name="US915",
    uplink_frequencies_hz=_list_fixed_plan_frequencies(902_300_000),
    rx1_frequencies_hz=_WIDEBAND_FREQUENCIES_HZ,
    rx2_frequency_hz=923_300_000,
    downlink_bandwidth_hz=500_000,
    uplink_data_rates=_DWELL_LIMITED_DATA_RATES,
    uplink_payload_limits=_DWELL_LIMITS,
    downlink_payload_limits=_WIDEBAND_LIMITS,
    uplink_dwell_time_s=0.4,
    device_eirp_dbm=20.0,  # Typical of battery-powered devices. The legal limit is 30 dBm.
    sub_bands=(SubBand(902_000_000, 928_000_000, 1.0, 21.0),),
    uplink_range_hz=range(902_000_000, 915_000_000),
)

AU915 = replace(
    US915,
    name="AU915",
    uplink_frequencies_hz=_list_fixed_plan_frequencies(915_200_000),
    uplink_data_rates=(*_list_data_rates(12, 125_000), DataRate(8, 500_000)),
    sub_bands=(SubBand(915_000_000, 928_000_000, 1.0, 30.0),),
    uplink_range_hz=range(915_000_000, 928_000_000),
)

AS923_1 = replace(
    EU868,
    name="AS923-1",
    uplink_frequencies_hz=tuple(range(923_200_000, 924_600_001, UPLINK_CHANNEL_SPACING_HZ)),
    rx2_frequency_hz=923_200_000,
    uplink_payload_limits=_AS923_LIMITS,
    downlink_payload_limits=_AS923_LIMITS,
    sub_bands=(SubBand(915_000_000, 928_000_000, 1.0, 16.0),),
    uplink_range_hz=AU915.uplink_range_hz,
)

AS923_1_DWELL = replace(
    AS923_1,
    name="AS923-1-DWELL",
    uplink_payload_limits=_AS923_DWELL_LIMITS,
    downlink_payload_limits=_AS923_DWELL_LIMITS,
    uplink_dwell_time_s=0.4,
)

REGIONS: dict[RegionName, Region] = {
    region.name: region for region in (EU868, US915, AU915, AS923_1, AS923_1_DWELL)
}
