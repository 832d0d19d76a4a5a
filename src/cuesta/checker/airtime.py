"""P7: no downlink of the backend takes a gateway beyond its legal duty cycle.

Every frame of a gateway counts, whoever caused it. The limits and the time on air are derived here from the
regulation and the modulation, so that an error in the backend's or the simulator's tables cannot hide one.
"""

from bisect import bisect_right
from collections.abc import Iterator
from itertools import accumulate

from msgspec.structs import replace

from cuesta.checker.events import Frame, GatewayLog, Violation
from cuesta.checker.index import RanchHistory

_HOUR_S = 3600.0
_TOLERANCE_S = 1e-6
# This maps the edges of each sub-band of ETSI EN 300 220-2, in Hz, to the seconds per hour that one
# transmitter may use.
_ALLOWANCES_S = {
    (863_000_000, 865_000_000): 3.6,
    (865_000_000, 868_000_000): 36.0,
    (868_000_000, 868_600_000): 36.0,
    (868_700_000, 869_200_000): 3.6,
    (869_400_000, 869_650_000): 360.0,
    (869_700_000, 870_000_000): 36.0,
}


def check_airtime(ranch: RanchHistory) -> Iterator[Violation]:
    for log in ranch.gateway_logs:
        for (min_hz, max_hz), allowance_s in _ALLOWANCES_S.items():
            frames = sorted(frame for frame in log.frames if min_hz <= frame.frequency_hz < max_hz)
            yield from _check_sub_band(log, frames, allowance_s)


def _check_sub_band(log: GatewayLog, frames: list[Frame], allowance_s: float) -> Iterator[Violation]:
    durations_s = list(map(_compute_duration_s, frames))
    end_times_s = [frame.start_s + duration_s for frame, duration_s in zip(frames, durations_s, strict=True)]
    totals_s = [0.0, *accumulate(durations_s)]
    for index, frame in enumerate(frames):
        hour_start_s = end_times_s[index] - _HOUR_S
        first_index = bisect_right(end_times_s, hour_start_s)
        before_hour_s = totals_s[first_index] + max(0.0, hour_start_s - frames[first_index].start_s)
        used_s = totals_s[index + 1] - before_hour_s
        if frame.is_from_backend and used_s > allowance_s + _TOLERANCE_S:
            message = (
                f"gateway {log.gateway_id} transmitted for {used_s:.2f} s in the hour up to simulated time "
                f"{end_times_s[index]:.0f} s; the sub-band of {frame.frequency_hz} Hz allows {allowance_s} s"
            )
            yield Violation("P7", message, [replace(log, frames=[frame])])


def _compute_duration_s(frame: Frame) -> float:
    """A downlink has 12.25 preamble symbols, an 8-symbol header block, coding rate 4/5 and no CRC."""
    symbol_s = (1 << frame.spreading_factor) / frame.bandwidth_hz
    header_payload_nibble_count = frame.spreading_factor - 7
    nibbles_per_block = frame.spreading_factor - (2 if symbol_s > 0.016 else 0)
    block_count = -((header_payload_nibble_count - 2 * frame.phy_payload_bytes) // nibbles_per_block)
    return (12.25 + 8 + 5 * block_count) * symbol_s
