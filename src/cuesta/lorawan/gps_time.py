"""Converts between Unix time and GPS time, in which gateways schedule transmissions."""

_GPS_EPOCH_UNIX_S = 315_964_800  # 6 January 1980.
_LEAP_SECOND_COUNT = 18  # This counts the leap seconds since the GPS epoch. The last was at the end of 2016.


def convert_unix_to_gps_s(unix_time_s: float) -> float:
    return unix_time_s - _GPS_EPOCH_UNIX_S + _LEAP_SECOND_COUNT


def convert_gps_to_unix_s(gps_time_s: float) -> float:
    return gps_time_s + _GPS_EPOCH_UNIX_S - _LEAP_SECOND_COUNT
