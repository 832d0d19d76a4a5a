"""Decides which groups a ranch retires, and which it forms from the collars that have none."""

from collections import Counter, defaultdict
from collections.abc import Container, Generator, Iterator
from itertools import islice
from math import ceil
from random import Random
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from cuesta.protocol.group_records import GroupRecord, Regrouping, compute_key_digest
from cuesta.protocol.tags import KEY_BYTES
from cuesta.protocol.v3.bursts import BURST_SLOT_DURATIONS_MS
from cuesta.protocol.v3.membership import LABEL_BITS, Group
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.burst_layout import BurstLayout, SlotPlan
from cuesta.reconciler.groups.coverage import GroupLinks
from cuesta.reconciler.groups.herd_channels import HerdChannels
from cuesta.reconciler.groups.roster import GroupState, Roster
from cuesta.reconciler.links.windows import Window
from cuesta.reconciler.settings import DeliverySettings

_MAX_NEW_GROUP_COUNT = 16  # This applies to one regrouping.
_MAX_BATCH_COLLAR_COUNT = 1024  # This bounds the duration of one step.
# Replacing a group costs a downlink per member. A group that still works is kept for at least this time.
_MIN_LIFETIME_S = 6 * 3600.0
# This fraction of the members must still share a herd, a gateway and a slot length.
_MIN_FITTING_FRACTION = 0.75
_MAX_GROWTH = 2.0  # Groups keep up to this many slots per member for the collars that were not heard yet.
_SMALL_MEMBER_COUNT = 8
_MAX_SMALL_GROUP_COUNT = 2  # A herd with more small groups has them merged.

_Result = TypeVar("_Result")
# A computation that yields after each short step. Uplinks may be handled between its steps.
_Steps = Generator[None, None, _Result]


class _Partition(NamedTuple):
    """The members of a new group, and what their latest uplinks required. Later ones may arrive meanwhile."""

    collars: list[CollarState]
    capacity: int
    slot_plan: SlotPlan
    window: Window
    tolerance_ms: int


class Formation:
    def __init__(self, settings: DeliverySettings, roster: Roster, links: GroupLinks) -> None:
        # The queue address of the latest uplink. It identifies the server's application.
        self.queue_address = ""
        self.network_dev_euis: Container[str] | None = None  # None stands for all collars.
        self._roster = roster
        self._links = links
        self._layout = BurstLayout(settings)

    def is_on_network(self, collar: CollarState) -> bool:
        return self.network_dev_euis is None or collar.record.dev_eui in self.network_dev_euis

    def can_join(self, collar: CollarState, now: float) -> bool:
        return bool(
            collar.capabilities.has_signed_groups
            and collar.record.herd_id
            and self.is_on_network(collar)
            and collar.has_reliable_clock
            and collar.spreading_factor in BURST_SLOT_DURATIONS_MS
            and self._layout.get_max_member_count(SlotPlan(collar.spreading_factor))
            and self._links.is_covered(collar, now)
        )

    def plan_regrouping(
        self, now: float, random: Random, may_extend: bool, may_form: bool
    ) -> _Steps[Regrouping | None]:
        """Without `may_extend`, groups are only retired. With `may_form` as well, new ones are formed."""
        states = []
        retired_addresses = set()
        for state in list(self._roster.groups.values()):
            if not self._is_usable(state) or self._is_abandoned(state):
                retired_addresses.add(state.group.address)
            elif not self._roster.is_replaced(state):
                states.append(state)
            yield
        new_records: list[GroupRecord] = []
        extended_records: list[GroupRecord] = []
        if may_extend:
            outgrown = set((yield from self._list_outgrown(states, now)))
            kept_records = [state.record for state in states if state not in outgrown]
            ungrouped_by_herd = yield from self._collect_ungrouped(kept_records)
            extended_records = yield from self._extend_groups(kept_records, ungrouped_by_herd, now)
            if may_form:
                new_records = yield from self._form_groups(kept_records, ungrouped_by_herd, now, random)
        if not (retired_addresses or new_records or extended_records):
            return None
        return Regrouping(
            self._roster.count_members(),
            frozenset(retired_addresses),
            tuple(new_records),
            tuple(extended_records),
        )

    def _iterate_collars(self, record: GroupRecord) -> Iterator[CollarState]:
        """Yield the members that are still in one of the ranch's herds."""
        collars = map(self._roster.collars.get, record.dev_euis)
        return (collar for collar in collars if collar and collar.record.herd_id)

    def _is_usable(self, state: GroupState) -> bool:
        return self._links.find_window(state.group) is not None

    def _has_disclosed_key(self, state: GroupState) -> bool:
        """A thief can have a member that needed a new key, or one that has left while frames are forged.

        A group key authorizes no fence, so the group stays in service until it has been replaced.
        """
        members = list(self._roster.iterate_collars(state))
        digests = state.record.key_digests
        return (bool(state.forgery_times) and len(members) < len(state.members)) or any(
            compute_key_digest(collar.record.key) != digests[member.membership.member_index]
            for member, collar in members
        )

    def _is_abandoned(self, state: GroupState) -> bool:
        return self._roster.is_replaced(state) and not any(
            member.has_joined(collar) for member, collar in self._roster.iterate_collars(state)
        )

    def _list_outgrown(self, states: list[GroupState], now: float) -> _Steps[list[GroupState]]:
        """List the groups to replace. Each stays in use until its members have joined their new groups."""
        outgrown = []
        small_by_herd = defaultdict(list)
        for state in states:
            yield
            collars = list(self._iterate_collars(state.record))
            min_count = _MIN_FITTING_FRACTION * len(collars)
            herd_id, herd_count = _find_main_herd(collars)
            if herd_count < min_count or self._has_disclosed_key(state):
                outgrown.append(state)
            elif now - state.record.created_at < _MIN_LIFETIME_S:
                continue
            elif not self._fits_radio(
                state, [collar for collar in collars if self.can_join(collar, now)], now
            ):
                outgrown.append(state)
            elif len(collars) < _SMALL_MEMBER_COUNT:
                small_by_herd[herd_id].append(state)
        for small_states in small_by_herd.values():
            if len(small_states) > _MAX_SMALL_GROUP_COUNT:
                outgrown += small_states
        return outgrown

    def _fits_radio(self, state: GroupState, collars: list[CollarState], now: float) -> bool:
        # One spreading factor more only overlaps the next slot, which has another channel.
        max_spreading_factor = state.group.schedule.slot_spreading_factor + 1
        covered = self._links.build_coverage(collars, now, state.group).select_best_covered()
        fitting_count = sum(collar.spreading_factor <= max_spreading_factor for collar in covered)
        return fitting_count >= _MIN_FITTING_FRACTION * len(collars)

    def _extend_groups(
        self, records: list[GroupRecord], ungrouped_by_herd: dict[str, list[CollarState]], now: float
    ) -> _Steps[list[GroupRecord]]:
        """Give free slots of `records` to collars of their herd, which are then no longer ungrouped."""
        extended_records = []
        for record in records:
            yield
            schedule = record.group.schedule
            free_count = self._layout.get_capacity(schedule) - len(record.dev_euis)
            members = list(self._iterate_collars(record))
            ungrouped = ungrouped_by_herd.get(_find_main_herd(members)[0], [])
            candidates = [
                collar
                for collar in (ungrouped[:_MAX_BATCH_COLLAR_COUNT] if free_count > 0 else ())
                if self.can_join(collar, now)
                and collar.spreading_factor <= schedule.slot_spreading_factor
                and collar.record.dev_eui
                not in self._roster.members  # Its newest group is the last one formed.
                and not (collar.status and collar.status.group_label == record.group.label)
            ]
            if candidates:
                coverage = self._links.build_coverage(members, now, record.group)
                candidates = coverage.select_best_covered(candidates)
            if schedule.is_compact and len(candidates) < free_count:
                candidates += self._list_hidden(ungrouped[:_MAX_BATCH_COLLAR_COUNT])
            if added := candidates[:free_count]:
                dev_euis = tuple(collar.record.dev_eui for collar in added)
                ungrouped[:] = [collar for collar in ungrouped if collar.record.dev_eui not in dev_euis]
                key_digests = record.key_digests + _compute_key_digests(added)
                extended_records.append(
                    replace(record, dev_euis=record.dev_euis + dev_euis, key_digests=key_digests)
                )
        return extended_records

    def _list_hidden(self, ungrouped: list[CollarState]) -> list[CollarState]:
        """List the collars that were never heard, unless their herd has firmware without groups.

        Full channels can lose all but one report in two hours, so a set-up must be ready for the first.
        """
        known = (collar for collar in ungrouped if not collar.may_announce_capabilities)
        if not all(collar.capabilities.has_signed_groups for collar in known):
            return []
        return [
            collar
            for collar in ungrouped
            if not (collar.last_seen_at or collar.record.dev_eui in self._roster.members)
            and self.is_on_network(collar)
        ]

    def _form_groups(
        self,
        kept_records: list[GroupRecord],
        ungrouped_by_herd: dict[str, list[CollarState]],
        now: float,
        random: Random,
    ) -> _Steps[list[GroupRecord]]:
        if not any(ungrouped_by_herd.values()):
            return []
        channels = HerdChannels()
        for collars in self._list_collar_batches():
            channels.add_collars(collars)
            yield
        new_records: list[GroupRecord] = []
        for herd_collars in ungrouped_by_herd.values():
            yield
            if len(herd_collars) > _MAX_BATCH_COLLAR_COUNT:  # The collars of a batch should share gateways.
                herd_collars.sort(key=lambda each: each.receptions[0].gateway_id if each.receptions else "")
            candidates = (collar for collar in herd_collars if self.can_join(collar, now))
            batch = list(islice(candidates, _MAX_BATCH_COLLAR_COUNT))
            unheard_count = sum(collar.may_announce_capabilities for collar in herd_collars)
            growth_factor = 1 + min(unheard_count / max(len(batch), 1), _MAX_GROWTH)
            for partition in list(self._partition_herd(batch, growth_factor, channels, now)):
                yield
                collars = partition.collars
                record = GroupRecord(
                    group=self._create_group(partition, kept_records + new_records, channels, random),
                    dev_euis=tuple(collar.record.dev_eui for collar in collars),
                    key_digests=_compute_key_digests(collars),
                    queue_address=self.queue_address,
                    created_at=now,
                )
                new_records.append(record)
                if len(new_records) == _MAX_NEW_GROUP_COUNT:
                    return new_records
        return new_records

    def _list_collar_batches(self) -> list[list[CollarState]]:
        collars = list(self._roster.collars.values())
        starts = range(0, len(collars), _MAX_BATCH_COLLAR_COUNT)
        return [collars[start : start + _MAX_BATCH_COLLAR_COUNT] for start in starts]

    def _collect_ungrouped(self, records: list[GroupRecord]) -> _Steps[dict[str, list[CollarState]]]:
        """Return the collars that are in none of `records`, by herd id."""
        grouped_dev_euis: set[str] = set()
        for record in records:
            grouped_dev_euis.update(record.dev_euis)
            yield
        ungrouped_by_herd = defaultdict(list)
        for collars in self._list_collar_batches():
            for collar in collars:
                if collar.record.dev_eui not in grouped_dev_euis:
                    ungrouped_by_herd[collar.record.herd_id].append(collar)
            yield
        return ungrouped_by_herd

    def _partition_herd(
        self, collars: list[CollarState], growth_factor: float, channels: HerdChannels, now: float
    ) -> Iterator[_Partition]:
        """Yield the fewest groups of similar size that each share a gateway."""
        while covered := self._links.build_coverage(collars, now).select_best_covered():
            covered_dev_euis = {collar.record.dev_eui for collar in covered}
            collars = [collar for collar in collars if collar.record.dev_eui not in covered_dev_euis]
            covered.sort(key=lambda collar: -collar.spreading_factor)
            while covered:
                slot_plan = channels.plan_slots(covered[0].record.herd_id, covered[0].spreading_factor)
                max_member_count = self._layout.get_max_member_count(slot_plan)
                group_count = ceil(growth_factor * len(covered) / max_member_count)
                member_count = ceil(len(covered) / group_count)
                members, covered = covered[:member_count], covered[member_count:]
                capacity = ceil(growth_factor * member_count)
                window = self._links.select_window(members)
                tolerance_ms = self._links.select_tolerance_ms(members, window, now)
                yield _Partition(members, capacity, slot_plan, window, tolerance_ms)

    def _create_group(
        self,
        partition: _Partition,
        other_records: list[GroupRecord],
        channels: HerdChannels,
        random: Random,
    ) -> Group:
        collars, capacity, slot_plan, window, tolerance_ms = partition
        herd_id = collars[0].record.herd_id
        neighbour_schedules, herd_schedules = [], []
        for record in other_records:
            other_herd_id = next((collar.record.herd_id for collar in self._iterate_collars(record)), "")
            if channels.share_gateway(herd_id, other_herd_id):
                neighbour_schedules.append(record.group.schedule)
            if other_herd_id == herd_id:
                herd_schedules.append(record.group.schedule)
        schedule = self._layout.build_schedule(slot_plan, capacity)
        schedule = self._layout.place_burst(schedule, neighbour_schedules, herd_schedules, random)
        return Group(
            label=self._choose_label(collars, random),
            address=random.getrandbits(32),
            key=random.randbytes(KEY_BYTES),
            schedule=schedule,
            frequency_hz=window.frequency_hz,
            spreading_factor=window.data_rate.spreading_factor,
            tolerance_ms=tolerance_ms,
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


def _find_main_herd(collars: list[CollarState]) -> tuple[str, int]:
    """Return the id of the herd with the most of `collars`, and their number."""
    counts = Counter(collar.record.herd_id for collar in collars)
    return counts.most_common(1)[0] if counts else ("", 0)


def _compute_key_digests(collars: list[CollarState]) -> tuple[bytes, ...]:
    return tuple(compute_key_digest(collar.record.key) for collar in collars)
