"""Receiver sensitivities and noise levels of LoRa gateways (SX1301) and devices (SX1272)."""

from functools import cache
from math import log10

from cuesta.lorawan.airtime import DataRate

REFERENCE_BANDWIDTH_HZ = 125_000

# The key is the spreading factor, and the values apply at REFERENCE_BANDWIDTH_HZ.
GATEWAY_SENSITIVITY_DBM = {7: -130.0, 8: -132.5, 9: -135.0, 10: -137.5, 11: -140.0, 12: -142.5}
DEVICE_SENSITIVITY_DBM = {7: -124.0, 8: -127.0, 9: -130.0, 10: -133.0, 11: -135.0, 12: -137.0}
REQUIRED_SNR_DB = {5: -2.5, 6: -5.0, 7: -7.5, 8: -10.0, 9: -12.5, 10: -15.0, 11: -17.5, 12: -20.0}


@cache
def get_gateway_sensitivity_dbm(data_rate: DataRate) -> float:
    return GATEWAY_SENSITIVITY_DBM[data_rate.spreading_factor] + _get_bandwidth_penalty_db(data_rate)


@cache
def get_device_sensitivity_dbm(data_rate: DataRate) -> float:
    return DEVICE_SENSITIVITY_DBM[data_rate.spreading_factor] + _get_bandwidth_penalty_db(data_rate)


@cache
def get_gateway_noise_floor_dbm(data_rate: DataRate) -> float:
    """Return the noise power at which a frame at the gateway's sensitivity has exactly the required SNR."""
    return get_gateway_sensitivity_dbm(data_rate) - REQUIRED_SNR_DB[data_rate.spreading_factor]


def _get_bandwidth_penalty_db(data_rate: DataRate) -> float:
    return 10 * log10(data_rate.bandwidth_hz / REFERENCE_BANDWIDTH_HZ)
