"""Time on air of a LoRa frame, by the formula in the Semtech SX1276 data sheet (SF7 to SF12)."""

from functools import lru_cache
from math import ceil
from typing import NamedTuple

# The overhead is 1 byte of MHDR, 4 of DevAddr, 1 of FCtrl, 2 of FCnt, 1 of FPort and 4 of MIC.
MAC_OVERHEAD_BYTES = 13
# The modem requires low data rate optimization from this symbol duration on.
LOW_DATA_RATE_SYMBOL_S = 0.016


class DataRate(NamedTuple):
    spreading_factor: int
    bandwidth_hz: int = 125_000

    @property
    def symbol_duration_s(self) -> float:
        return (1 << self.spreading_factor) / self.bandwidth_hz


@lru_cache(maxsize=8192)
def compute_airtime_s(
    phy_payload_bytes: int,
    data_rate: DataRate,
    *,
    crc_enabled: bool = True,
    coding_rate_denominator: int = 5,
    preamble_symbols: int = 8,
    explicit_header: bool = True,
    low_data_rate_optimization: bool | None = None,
) -> float:
    """Return the airtime of a PHY payload. The defaults are those of a LoRaWAN uplink."""
    if low_data_rate_optimization is None:
        low_data_rate_optimization = data_rate.symbol_duration_s >= LOW_DATA_RATE_SYMBOL_S
    spreading_factor = data_rate.spreading_factor
    header_bits = 28 if explicit_header else 8
    bit_count = 8 * phy_payload_bytes - 4 * spreading_factor + header_bits + 16 * crc_enabled
    bits_per_block = 4 * (spreading_factor - 2 * low_data_rate_optimization)
    payload_symbols = 8 + max(ceil(bit_count / bits_per_block), 0) * coding_rate_denominator
    return (preamble_symbols + 4.25 + payload_symbols) * data_rate.symbol_duration_s


def compute_uplink_airtime_s(payload_bytes: int, data_rate: DataRate) -> float:
    """Return the airtime of an uplink with `payload_bytes` of application payload and MAC commands."""
    return compute_airtime_s(payload_bytes + MAC_OVERHEAD_BYTES, data_rate)


def compute_downlink_airtime_s(payload_bytes: int, data_rate: DataRate) -> float:
    """Return the airtime of a downlink, which has no payload CRC."""
    return compute_airtime_s(payload_bytes + MAC_OVERHEAD_BYTES, data_rate, crc_enabled=False)
