"""Decides which groups a ranch retires, and which it forms from the collars that have none."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import islice
from math import ceil
from random import Random

from cuesta.protocol.fence import MAX_VERSION
from cuesta.protocol.group import LABEL_BITS, Group
from cuesta.protocol.group_records import (
    GROUP_VERSION_HEADROOM,
    GroupRecord,
    Regrouping,
    compute_member_key_digest,
)
from cuesta.protocol.slots import SLOT_DURATIONS_MS
from cuesta.protocol.tags import KEY_BYTES
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.burst_layout import BurstLayout
from cuesta.reconciler.groups.coverage import Coverage, is_covered
from cuesta.reconciler.groups.roster import GroupState, Roster
from cuesta.reconciler.links.windows import Window
from cuesta.reconciler.settings import DeliverySettings

WINDOW_TOLERANCE_MS = 20

# These two limits bound the time for which one regrouping blocks the event loop.
_MAX_NEW_GROUP_COUNT = 16
_MAX_BATCH_COLLAR_COUNT = 1024
_MIN_VERSION_HEADROOM = 1000
# Replacing a group costs a downlink per member. A group that still works is kept for at least this time.
_MIN_LIFETIME_S = 6 * 3600.0
# This fraction of the members must still share a herd, a gateway and a slot length.
_MIN_FITTING_FRACTION = 0.75
_SMALL_MEMBER_COUNT = 8
_MAX_SMALL_GROUP_COUNT = 2  # A herd with more small groups has them merged.


class Formation:
    def __init__(self, settings: DeliverySettings, roster: Roster, window: Window) -> None:
        # This is the queue address of the latest uplink. It identifies the server's application.
        self.queue_address = ""
        self._roster = roster
        self._window = window
        self._layout = BurstLayout(settings)

    def can_join(self, collar: CollarState) -> bool:
        return bool(
            collar.capabilities.groups
            and collar.record.herd_id
            and collar.has_reliable_clock
            and collar.spreading_factor in SLOT_DURATIONS_MS
            and self._layout.get_max_member_count(collar.spreading_factor)
            and is_covered(self._window, collar)
        )

    def plan_regrouping(self, now: float, random: Random, may_form: bool) -> Regrouping | None:
        """Without `may_form`, groups are only retired."""
        states = list(self._roster.groups.values())
        retired = {state for state in states if not self._is_usable(state) or self._is_abandoned(state)}
        new_records: list[GroupRecord] = []
        if may_form:
            states = [state for state in states if not (state in retired or self._roster.is_replaced(state))]
            outgrown = self._list_outgrown(states, now)
            kept_records = [state.record for state in states if state not in outgrown]
            new_records = list(islice(self._form_groups(kept_records, now, random), _MAX_NEW_GROUP_COUNT))
        if not (retired or new_records):
            return None
        retired_addresses = frozenset(state.group.address for state in retired)
        return Regrouping(frozenset(self._roster.groups), retired_addresses, tuple(new_records))

    def _list_collars(self, record: GroupRecord) -> list[CollarState]:
        """List the members that are still in one of the ranch's herds."""
        collars = map(self._roster.collars.get, record.dev_euis)
        return [collar for collar in collars if collar and collar.record.herd_id]

    def _is_usable(self, state: GroupState) -> bool:
        channel = self._window.frequency_hz, self._window.data_rate
        return state.session.channel == channel and self._roster.is_key_trusted(state)

    def _is_abandoned(self, state: GroupState) -> bool:
        return self._roster.is_replaced(state) and not any(
            member.has_joined(collar) for member, collar in self._roster.iterate_collars(state)
        )

    def _list_outgrown(self, states: list[GroupState], now: float) -> list[GroupState]:
        """List the groups to replace. Each stays in use until its members have joined their new groups."""
        needed_version = min(self._roster.last_version + _MIN_VERSION_HEADROOM, MAX_VERSION)
        outgrown = []
        small_by_herd = defaultdict(list)
        for state in states:
            collars = self._list_collars(state.record)
            min_count = _MIN_FITTING_FRACTION * len(collars)
            [(herd_id, herd_count)] = Counter(collar.record.herd_id for collar in collars).most_common(1)
            if herd_count < min_count or state.group.max_version < needed_version:
                outgrown.append(state)
            elif now - state.record.created_at < _MIN_LIFETIME_S:
                continue
            elif not self._fits_radio(state, [collar for collar in collars if self.can_join(collar)]):
                outgrown.append(state)
            elif len(collars) < _SMALL_MEMBER_COUNT:
                small_by_herd[herd_id].append(state)
        for small_states in small_by_herd.values():
            if len(small_states) > _MAX_SMALL_GROUP_COUNT:
                outgrown += small_states
        return outgrown

    def _fits_radio(self, state: GroupState, collars: list[CollarState]) -> bool:
        # One spreading factor more only overlaps the next slot, which has another channel.
        max_spreading_factor = state.group.schedule.slot_spreading_factor + 1
        covered = Coverage(self._window, collars).select_best_covered()
        fitting_count = sum(collar.spreading_factor <= max_spreading_factor for collar in covered)
        return fitting_count >= _MIN_FITTING_FRACTION * len(collars)

    def _form_groups(
        self, kept_records: list[GroupRecord], now: float, random: Random
    ) -> Iterator[GroupRecord]:
        grouped_dev_euis = {dev_eui for record in kept_records for dev_eui in record.dev_euis}
        ungrouped_by_herd = defaultdict(list)
        for dev_eui, collar in self._roster.collars.items():
            if dev_eui not in grouped_dev_euis:
                ungrouped_by_herd[collar.record.herd_id].append(collar)
        if not ungrouped_by_herd:
            return
        records = list(kept_records)
        gateway_ids = self._collect_gateway_ids()
        for herd_collars in ungrouped_by_herd.values():
            if len(herd_collars) > _MAX_BATCH_COLLAR_COUNT:  # The collars of a batch should share gateways.
                herd_collars.sort(key=lambda each: each.receptions[0].gateway_id if each.receptions else "")
            batch = list(islice(filter(self.can_join, herd_collars), _MAX_BATCH_COLLAR_COUNT))
            for collars in self._partition_herd(batch):
                record = GroupRecord(
                    group=self._create_group(collars, records, gateway_ids, random),
                    dev_euis=tuple(collar.record.dev_eui for collar in collars),
                    member_key_digest=compute_member_key_digest(collar.record.key for collar in collars),
                    queue_address=self.queue_address,
                    created_at=now,
                )
                records.append(record)
                yield record

    def _partition_herd(self, collars: list[CollarState]) -> Iterator[list[CollarState]]:
        """Yield the fewest groups of similar size that each share a gateway. The slowest member is first."""
        while covered := Coverage(self._window, collars).select_best_covered():
            covered_dev_euis = {collar.record.dev_eui for collar in covered}
            collars = [collar for collar in collars if collar.record.dev_eui not in covered_dev_euis]
            covered.sort(key=lambda collar: -collar.spreading_factor)
            while covered:
                group_count = ceil(
                    len(covered) / self._layout.get_max_member_count(covered[0].spreading_factor)
                )
                member_count = ceil(len(covered) / group_count)
                yield covered[:member_count]
                covered = covered[member_count:]

    def _collect_gateway_ids(self) -> dict[str, set[str]]:
        """Return the gateways that hear each herd, by herd id."""
        gateway_ids: dict[str, set[str]] = defaultdict(set)
        for collar in self._roster.collars.values():
            gateway_ids[collar.record.herd_id].update(reception.gateway_id for reception in collar.receptions)
        return gateway_ids

    def _create_group(
        self,
        collars: list[CollarState],
        other_records: list[GroupRecord],
        gateway_ids: dict[str, set[str]],
        random: Random,
    ) -> Group:
        herd_id = collars[0].record.herd_id
        neighbour_schedules, herd_schedules = [], []
        for record in other_records:
            other_herd_id = self._roster.collars[record.dev_euis[0]].record.herd_id
            if not gateway_ids[herd_id].isdisjoint(gateway_ids[other_herd_id]):
                neighbour_schedules.append(record.group.schedule)
            if other_herd_id == herd_id:
                herd_schedules.append(record.group.schedule)
        schedule = self._layout.build_schedule(collars[0].spreading_factor, len(collars))
        schedule = self._layout.place_burst(schedule, neighbour_schedules, herd_schedules, random)
        return Group(
            label=self._choose_label(collars, random),
            address=random.getrandbits(32),
            key=random.randbytes(KEY_BYTES),
            max_version=min(self._roster.last_version + GROUP_VERSION_HEADROOM, MAX_VERSION),
            member_count=len(collars),
            schedule=schedule,
            frequency_hz=self._window.frequency_hz,
            spreading_factor=self._window.data_rate.spreading_factor,
            tolerance_ms=WINDOW_TOLERANCE_MS,
        )

    def _choose_label(self, collars: list[CollarState], random: Random) -> int:
        """Choose a label that no member can report before it has received the new set-up."""
        labels = set(range(1, 1 << LABEL_BITS))
        for collar in collars:
            if collar.status:
                labels.discard(collar.status.group_label)
            if member := self._roster.members.get(collar.record.dev_eui):
                labels.discard(member.membership.group.label)
        return random.choice(sorted(labels))
