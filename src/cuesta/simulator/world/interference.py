"""Decides whether a LoRa frame survives the frames that overlap it on its channel.

The powers of the interferers are summed per spreading factor. The frame survives if its ratio to each sum
reaches the threshold for that pair of spreading factors.
"""

from collections.abc import Iterable
from math import log10

from msgspec import Struct

from cuesta.lorawan.airtime import DataRate

# The signal-to-interference thresholds in dB after Goursaud and Gorce (2015), as in the ns-3
# LoRaWAN module. Keys are the spreading factor of the signal, then that of the interferer.
INTER_SF_THRESHOLDS_DB = {
    7: {8: -16, 9: -18, 10: -19, 11: -19, 12: -20},
    8: {7: -24, 9: -20, 10: -22, 11: -22, 12: -22},
    9: {7: -27, 8: -27, 10: -23, 11: -25, 12: -25},
    10: {7: -30, 8: -30, 9: -30, 11: -26, 12: -28},
    11: {7: -33, 8: -33, 9: -33, 10: -33, 12: -29},
    12: {7: -36, 8: -36, 9: -36, 10: -36, 11: -36},
}


class Signal(Struct, eq=False):
    """One frame on the air."""

    start_s: float
    end_s: float
    frequency_hz: int
    data_rate: DataRate


class CollisionModel(Struct, frozen=True):
    # This applies against the same spreading factor. An infinite value disables capture.
    capture_threshold_db: float = 6.0
    expendable_preamble_symbols: int = 3  # A receiver needs only the last 5 of 8 preamble symbols.

    def has_interference(self, earlier: Signal, later: Signal) -> bool:
        """Return whether two frames interfere. As in LoRaSim, an overlap of the first symbols is harmless."""
        if earlier.frequency_hz != later.frequency_hz:
            return False
        symbol_duration_s = min(earlier.data_rate.symbol_duration_s, later.data_rate.symbol_duration_s)
        return earlier.end_s - later.start_s > self.expendable_preamble_symbols * symbol_duration_s

    def is_decodable(
        self, spreading_factor: int, power_dbm: float, interferers: Iterable[tuple[int, float]]
    ) -> bool:
        """`interferers` holds each interferer's spreading factor and received power in dBm."""
        sums_mw: dict[int, float] = {}
        for other_factor, other_power_dbm in interferers:
            sums_mw[other_factor] = sums_mw.get(other_factor, 0.0) + 10 ** (other_power_dbm / 10)
        thresholds_db = INTER_SF_THRESHOLDS_DB[spreading_factor]
        for other_factor, sum_mw in sums_mw.items():
            if power_dbm - 10 * log10(sum_mw) < thresholds_db.get(other_factor, self.capture_threshold_db):
                return False
        return True
