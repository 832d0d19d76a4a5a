"""Converts between the data rate index of a downlink and its spreading factor."""

from cuesta.lorawan.regions import RegionName

_MAX_SPREADING_FACTOR = 12
_WIDEBAND_FIRST_INDEX = 8  # SF12 to SF7 are DR0 to DR5 in EU868, and DR8 to DR13 in US915 and AU915.


def get_downlink_spreading_factor(index: int) -> int:
    return _MAX_SPREADING_FACTOR - index % _WIDEBAND_FIRST_INDEX


def get_downlink_index(region: RegionName, spreading_factor: int) -> int:
    return (0 if region == "EU868" else _WIDEBAND_FIRST_INDEX) + _MAX_SPREADING_FACTOR - spreading_factor
