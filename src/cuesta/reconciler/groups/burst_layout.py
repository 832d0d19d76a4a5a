"""Chooses the slots and windows of a new group's burst, and its time in the cycle.

journal/group-delivery.md compares the alternatives.
"""

from collections.abc import Sequence
from functools import lru_cache
from math import ceil
from random import Random
from typing import NamedTuple

from msgspec import structs

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.lorawan.regions import RX2_OFFSET_S
from cuesta.protocol.v3.bursts import (
    CYCLE_MS,
    MAX_LISTEN_DELAY_MS,
    ROUND_MS,
    BurstSchedule,
    get_slot_ms,
)
from cuesta.protocol.v3.membership import MAX_MEMBER_COUNT, SEED_BITS, TIME_UNIT_MS
from cuesta.reconciler.settings import DeliverySettings

MIN_WINDOW_COUNT = 2  # The second window repeats a first fragment through another gateway.
MAX_WINDOW_COUNT = 4  # Members open more than two only on lossy links.
WINDOW_SPACING_MS = 1200  # The Things Stack needs more than a second between the frames of one session.
MIN_CHANNEL_COUNT = 3  # Every region has this many uplink channels.
MAX_MEMBERS_PER_SLOT = 6  # A gateway has eight demodulators.
MAX_FRAME_DURATION_MS = 700  # The longest airtime of a group frame.

_RX2_TIMEOUT_MS = 400  # An empty RX2 window has closed after this time at any data rate.
_MAX_WINDOW_SPACING_MS = 2400
_MIN_BURST_LIMIT_MS = 6000  # Further windows must leave a burst this much time.
_CLOCK_MARGIN_MS = 20  # The error of a member's clock must not put its last window beyond the limit.
_SPARE_FACTOR = 1.1  # A burst has room for a few later members, such as replaced collars.
_MEDIUM_MEMBER_COUNT = 64
_MIN_PHASE_STEP_MS = 2000
_TRANSFER_ROUND_COUNT = 4  # A typical transfer has three fragments and an acknowledgement.


class SlotPlan(NamedTuple):
    spreading_factor: int  # That of the slowest member
    channel_count: int = MIN_CHANNEL_COUNT
    is_compact: bool = False
    is_large: bool = False  # A large group needs fewer frames, but unicast takes longer to replace them.


class BurstLayout:
    def __init__(self, settings: DeliverySettings) -> None:
        # The backend needs a shorter delay's time to see the burst and to submit a frame.
        rx1_delay_s = max(settings.rx1_delay_s, DeliverySettings.rx1_delay_s)
        self._pause_ms = round(1000 * (rx1_delay_s + RX2_OFFSET_S)) + _RX2_TIMEOUT_MS

    def get_max_member_count(self, plan: SlotPlan) -> int:
        members_per_slot = min(plan.channel_count, MAX_MEMBERS_PER_SLOT)
        limit = MAX_MEMBER_COUNT if plan.is_large else _MEDIUM_MEMBER_COUNT
        return min(self._get_max_slot_count(plan) * members_per_slot, limit)

    def build_schedule(self, plan: SlotPlan, member_count: int) -> BurstSchedule:
        """Return a schedule that still needs `place_burst`."""
        capacity = min(ceil(member_count * _SPARE_FACTOR) + 1, self.get_max_member_count(plan))
        # A small group fills its slots like a medium one, so that it takes little of the cycle. Fuller slots
        # would hinder unicast, which answers only two uplinks of a slot through one gateway.
        slot_count = self._get_max_slot_count(plan)
        medium_count = min(_MEDIUM_MEMBER_COUNT, MIN_CHANNEL_COUNT * slot_count)
        members_per_slot = max(
            ceil(min(member_count, capacity) / slot_count), round(medium_count / slot_count)
        )
        capacity = min(capacity, members_per_slot * slot_count)
        burst_ms = ceil(capacity / members_per_slot) * get_slot_ms(plan.spreading_factor, plan.is_compact)
        return BurstSchedule(
            seed=0,
            phase_ms=0,
            slot_spreading_factor=plan.spreading_factor,
            members_per_slot=members_per_slot,
            window_offset_ms=ceil(burst_ms / TIME_UNIT_MS) * TIME_UNIT_MS + self._pause_ms,
            window_spacing_ms=WINDOW_SPACING_MS,
            window_count=self._count_windows(plan),
            is_compact=plan.is_compact,
        )

    def get_capacity(self, schedule: BurstSchedule) -> int:
        """Return how many members have a slot in the burst."""
        slot_count = self._get_burst_ms(schedule) // schedule.slot_ms
        return min(slot_count * schedule.members_per_slot, MAX_MEMBER_COUNT)

    def place_burst(
        self,
        schedule: BurstSchedule,
        neighbours: Sequence[BurstSchedule],
        herd_schedules: Sequence[BurstSchedule],
        random: Random,
    ) -> BurstSchedule:
        """Choose the seed and the phase. `neighbours` share a gateway with the group, whatever their herd.

        The idle burst overlaps no other, if there is room. Among such phases, the best keeps the group's
        transfers clear of those of its own herd, which happen at the same time and use the same gateway.
        Next, it avoids the bursts of other herds' transfers, which an emergency release makes simultaneous.
        """
        seed = neighbours[0].seed if neighbours else random.getrandbits(SEED_BITS)
        busy_mask = herd_mask = 0
        for start_ms, duration_ms in {(other.phase_ms, self._get_burst_ms(other)) for other in neighbours}:
            busy_mask |= _build_mask(start_ms, duration_ms)
        polling_mask = 0
        for other in neighbours:
            polling_mask |= self._build_polling_mask(other, other.phase_ms)
        for other in herd_schedules:
            herd_mask |= _build_transfer_mask(other, other.phase_ms)
        burst_ms = self._get_burst_ms(schedule)
        herd_phases_ms = {other.phase_ms for other in herd_schedules}

        def compute_cost(phase_ms: int) -> tuple[int, int, int, int]:
            distances_ms = (abs(phase_ms - other_ms) for other_ms in herd_phases_ms)
            distance_ms = min(
                (min(distance_ms, CYCLE_MS - distance_ms) for distance_ms in distances_ms), default=0
            )
            return (
                (busy_mask & _build_mask(phase_ms, burst_ms)).bit_count(),
                (herd_mask & _build_transfer_mask(schedule, phase_ms)).bit_count(),
                (polling_mask & self._build_polling_mask(schedule, phase_ms)).bit_count(),
                -distance_ms // (ROUND_MS // 2),
            )

        # Bursts of equal length lie on one grid, so that they can fill the whole cycle.
        phases_ms = list(range(0, CYCLE_MS - burst_ms, max(burst_ms, _MIN_PHASE_STEP_MS)))
        random.shuffle(phases_ms)
        phase_ms = min(phases_ms, key=compute_cost)
        if compute_cost(phase_ms)[0]:
            # With one seed, the same collars would collide in every cycle.
            seed = random.getrandbits(SEED_BITS)
        spacing_ms = self._choose_spacing_ms(schedule, random)
        return structs.replace(schedule, seed=seed, phase_ms=phase_ms, window_spacing_ms=spacing_ms)

    def _choose_spacing_ms(self, schedule: BurstSchedule, random: Random) -> int:
        """With equal spacings, the frames of two groups that collide in one window would collide in all.

        A long spacing can cost the first members of a long burst their fourth window.
        """
        first_uplink_ms = 1000 * compute_uplink_airtime_s(1, DataRate(schedule.slot_spreading_factor))
        available_ms = MAX_LISTEN_DELAY_MS + first_uplink_ms - schedule.window_offset_ms - _CLOCK_MARGIN_MS
        max_spacing_ms = min(int(available_ms / min(schedule.window_count - 1, 2)), _MAX_WINDOW_SPACING_MS)
        return random.randrange(WINDOW_SPACING_MS, max(max_spacing_ms, WINDOW_SPACING_MS) + 1, TIME_UNIT_MS)

    def _build_polling_mask(self, schedule: BurstSchedule, phase_ms: int) -> int:
        return _build_rounds_mask(phase_ms, self._get_burst_ms(schedule))

    def _count_windows(self, plan: SlotPlan) -> int:
        """A compact burst, or a long RX1 delay, leaves no time for further windows."""
        spare_ms = MAX_LISTEN_DELAY_MS - self._pause_ms - _MIN_BURST_LIMIT_MS
        count = MIN_WINDOW_COUNT if plan.is_compact else 1 + spare_ms // WINDOW_SPACING_MS
        return min(max(count, MIN_WINDOW_COUNT), MAX_WINDOW_COUNT)

    def _get_max_slot_count(self, plan: SlotPlan) -> int:
        windows_ms = (self._count_windows(plan) - 1) * WINDOW_SPACING_MS
        max_burst_ms = MAX_LISTEN_DELAY_MS - self._pause_ms - windows_ms
        return max(max_burst_ms // get_slot_ms(plan.spreading_factor, plan.is_compact), 0)

    def _get_burst_ms(self, schedule: BurstSchedule) -> int:
        return max(schedule.window_offset_ms - self._pause_ms, TIME_UNIT_MS)


def _build_transfer_mask(schedule: BurstSchedule, phase_ms: int) -> int:
    """Mark the bursts and windows of a transfer that starts with the idle burst at `phase_ms`."""
    last_window_ms = schedule.window_offset_ms + (schedule.window_count - 1) * schedule.window_spacing_ms
    return _build_rounds_mask(phase_ms, last_window_ms + MAX_FRAME_DURATION_MS)


@lru_cache(maxsize=16_384)
def _build_rounds_mask(phase_ms: int, duration_ms: int) -> int:
    mask = 0
    for round_index in range(_TRANSFER_ROUND_COUNT):
        mask |= _build_mask(phase_ms + round_index * ROUND_MS, duration_ms)
    return mask


def _build_mask(start_ms: int, duration_ms: int) -> int:
    """Return an integer with one bit set for each time unit of the cycle that the interval covers."""
    unit_count = CYCLE_MS // TIME_UNIT_MS
    mask = (1 << duration_ms // TIME_UNIT_MS) - 1 << start_ms % CYCLE_MS // TIME_UNIT_MS
    return mask % (1 << unit_count) | mask >> unit_count
