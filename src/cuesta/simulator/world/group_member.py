"""The timing and the multicast session of a protocol 3 collar with groups.

See docs/firmware/protocol-groups.md.
"""

from functools import lru_cache
from math import ceil

from msgspec import Struct

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.frame_security import DATA_HEADER, FrameNonce
from cuesta.lorawan.multicast import decode_phy_payload
from cuesta.lorawan.regions import Channel, Region
from cuesta.protocol.fragment import PORT
from cuesta.protocol.v3.bursts import MAX_LISTEN_DELAY_MS, Burst, GroupWindow
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.membership import Group
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.receiver import ListeningWindow


class TimedBurst(Struct, frozen=True, gc=False):
    burst: Burst
    start_s: float  # The uplink really starts at this time.
    clock_error_s: float  # `start_s` is this much later than the collar intends.
    frequency_hz: int


class GroupMember:
    """The clock is late by a random error after each GPS fix, and then drifts at a rate of its own."""

    def __init__(self, context: CellContext, firmware: Protocol3Collar) -> None:
        self._context = context
        self._settings = context.scenario.collar
        self._firmware = firmware
        self._random_generator = context.clock_generator
        self._drift_rate = 1e-6 * self._settings.clock_drift_ppm * self._random_generator.uniform(-1, 1)
        self._sync_phase_s = self._random_generator.uniform(0, self._settings.clock_sync_interval_s)

    @property
    def group(self) -> Group | None:
        membership = self._firmware.membership
        return membership.group if membership else None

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
        if (group := self.group) is None:
            return []
        channel = get_group_channel(group, self._context.region)
        windows = []
        for window in timed.burst.windows:
            delay_s = (window.start_ms - timed.burst.uplink_at_ms) / 1000
            start_s = timed.start_s + delay_s * (1 + self._drift_rate)
            if rx2_start_s < start_s <= uplink_end_s + MAX_LISTEN_DELAY_MS / 1000:
                windows.append(ListeningWindow(start_s, channel, group.tolerance_ms / 1000, window))
        return windows

    def decode_frame(self, window: ListeningWindow, phy_payload: bytes) -> bytes | None:
        group, group_window = self.group, window.group_window
        return open_group_frame(group, group_window, phy_payload) if group and group_window else None

    def _draw_clock_error(self, time_s: float) -> float:
        interval_s = self._settings.clock_sync_interval_s
        unsynchronized_s = (time_s - self._sync_phase_s) % interval_s if interval_s else 0.0
        return (
            self._random_generator.uniform(0, self._settings.clock_error_s)
            + self._drift_rate * unsynchronized_s
        )


def get_group_channel(group: Group, region: Region) -> Channel:
    return Channel(group.frequency_hz, DataRate(group.spreading_factor, region.downlink_bandwidth_hz))


@lru_cache(maxsize=16)  # All members decode the same frame.
def open_group_frame(group: Group, window: GroupWindow, phy_payload: bytes) -> bytes | None:
    """Return the payload of a frame that passes the LoRaWAN checks of the session that `window` starts.

    Like LoRaMac-node and LoRa Basics Modem, the stack takes the first 16-bit counter as the whole value.
    """
    frame_counter = DATA_HEADER.unpack_from(phy_payload)[-1]
    if frame_counter not in window.frame_counters:
        return None
    network_key, application_key = group.derive_session_keys(window.session_period)
    nonce = FrameNonce(group.address, frame_counter, is_downlink=True)
    port, payload = decode_phy_payload(network_key, application_key, nonce, phy_payload) or (0, b"")
    return payload if port == PORT else None
