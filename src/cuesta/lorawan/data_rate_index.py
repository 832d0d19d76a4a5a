"""Converts between the data rate index of a downlink and its spreading factor."""

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import EU868, REGIONS, US915, RegionName

_MAX_SPREADING_FACTOR = 12
_WIDEBAND_FIRST_INDEX = 8  # SF12 to SF7 are DR0 to DR5 at 125 kHz, and DR8 to DR13 at 500 kHz.


def get_downlink_spreading_factor(index: int) -> int:
    return _MAX_SPREADING_FACTOR - index % _WIDEBAND_FIRST_INDEX


def get_downlink_index(region: RegionName, spreading_factor: int) -> int:
    is_wideband = REGIONS[region].downlink_bandwidth_hz == US915.downlink_bandwidth_hz
    return is_wideband * _WIDEBAND_FIRST_INDEX + _MAX_SPREADING_FACTOR - spreading_factor


def encode_downlink_data_rate(data_rate: DataRate) -> int:
    """Return the index of `data_rate` in the regions that have its bandwidth."""
    is_wideband = data_rate.bandwidth_hz == US915.downlink_bandwidth_hz
    return get_downlink_index("US915" if is_wideband else "EU868", data_rate.spreading_factor)


def decode_downlink_data_rate(index: int) -> DataRate:
    region = US915 if index >= _WIDEBAND_FIRST_INDEX else EU868
    return DataRate(get_downlink_spreading_factor(index), region.downlink_bandwidth_hz)
