"""The timing and the multicast session of a collar whose firmware has groups.

See docs/firmware/protocol-groups.md.
"""

from functools import lru_cache
from math import ceil

from msgspec import Struct

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.frame_security import COUNTER_MODULUS, DATA_HEADER, FrameNonce
from cuesta.lorawan.multicast import decode_phy_payload
from cuesta.lorawan.regions import Channel
from cuesta.protocol.bursts import MAX_LISTEN_DELAY_MS, Burst
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT
from cuesta.protocol.group import Group
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.receiver import ListeningWindow


class TimedBurst(Struct, frozen=True, gc=False):
    burst: Burst
    start_s: float  # The uplink really starts at this time.
    clock_error_s: float  # `start_s` is this much later than the collar intends.
    frequency_hz: int


class GroupMember:
    """The clock is late by a random error after each GPS fix, and then drifts at a rate of its own."""

    def __init__(self, context: CellContext, firmware: Collar) -> None:
        self._context = context
        self._settings = context.scenario.collar
        self._firmware = firmware
        self._stream = context.clock_stream
        self._drift_rate = 1e-6 * self._settings.clock_drift_ppm * self._stream.uniform(-1, 1)
        self._sync_phase_s = self._stream.uniform(0, self._settings.clock_sync_interval_s)

    def plan_burst(self, earliest_s: float) -> TimedBurst | None:
        """Return the next burst, or None if ordinary timing applies. `earliest_s` omits the clock's error."""
        context = self._context
        origin = context.epoch + (self._firmware.clock_offset_s or 0.0)
        while burst := self._firmware.plan_burst(ceil(1000 * (origin + earliest_s))):
            intended_s = burst.uplink_at_ms / 1000 - origin
            error_s = self._draw_clock_error(intended_s)
            if intended_s + error_s > context.events.time_s:
                frequencies_hz = sorted(
                    context.region.uplink_frequencies_hz[: context.scenario.radio.channel_count]
                )
                frequency_hz = frequencies_hz[burst.channel_number % len(frequencies_hz)]
                return TimedBurst(burst, intended_s + error_s, error_s, frequency_hz)
            earliest_s = intended_s + 1
        return None

    def list_windows(
        self, timed: TimedBurst, uplink_end_s: float, rx2_start_s: float
    ) -> list[ListeningWindow]:
        if (membership := self._firmware.flash.membership) is None:
            return []
        group = membership.group
        data_rate = DataRate(group.spreading_factor, self._context.region.downlink_bandwidth_hz)
        channel = Channel(group.frequency_hz, data_rate)
        windows = []
        for window in timed.burst.windows:
            delay_s = (window.start_ms - timed.burst.uplink_at_ms) / 1000
            start_s = timed.start_s + delay_s * (1 + self._drift_rate)
            if rx2_start_s < start_s <= uplink_end_s + MAX_LISTEN_DELAY_MS / 1000:
                windows.append(
                    ListeningWindow(start_s, channel, group.tolerance_ms / 1000, window.frame_counters)
                )
        return windows

    def decode_frame(self, window: ListeningWindow, phy_payload: bytes) -> bytes | None:
        """Return the payload of an authentic frame of the group with one of the window's counters."""
        membership = self._firmware.flash.membership
        return (
            decode_group_frame(membership.group, window.frame_counters, phy_payload) if membership else None
        )

    def _draw_clock_error(self, time_s: float) -> float:
        interval_s = self._settings.clock_sync_interval_s
        unsynchronized_s = (time_s - self._sync_phase_s) % interval_s if interval_s else 0.0
        return self._stream.uniform(0, self._settings.clock_error_s) + self._drift_rate * unsynchronized_s


@lru_cache(maxsize=16)  # All members decode the same frame.
def decode_group_frame(group: Group, frame_counters: range, phy_payload: bytes) -> bytes | None:
    counter_bits = DATA_HEADER.unpack_from(phy_payload)[-1]
    frame_counter = frame_counters.start + (counter_bits - frame_counters.start) % COUNTER_MODULUS
    if frame_counter not in frame_counters:
        return None
    network_key, application_key = group.derive_session_keys()
    nonce = FrameNonce(group.address, frame_counter, is_downlink=True)
    port, payload = decode_phy_payload(network_key, application_key, nonce, phy_payload) or (0, b"")
    return payload if port == PORT else None
