"""A ranch's groups, and what each member's reports show about its membership."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from math import inf

from msgspec import Struct

from cuesta.lorawan.regions import Region
from cuesta.protocol.group_records import GroupRecord, RanchGroups
from cuesta.protocol.v3.bursts import CYCLE_MS
from cuesta.protocol.v3.membership import Group, Membership
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.machine import Downlink
from cuesta.reconciler.groups.sessions import GroupSessions

CYCLE_S = CYCLE_MS / 1000
_TEST_DELAY_S = 2 * CYCLE_S
_MIN_ATTACK_REPORT_COUNT = 8
_ATTACK_DURATION_S = 2 * CYCLE_S


class Member(Struct, gc=False):
    dev_eui: str
    membership: Membership
    predecessor: "Member | None" = None  # An older group serves the collar until it has joined this one.
    # The member had heard no frame by its latest report, and this one has followed that report.
    test_frame: Downlink | None = None
    failed_gateway_ids: tuple[str, ...] = ()  # One entry for each test frame that the member missed.
    suspended_until: float = 0.0
    # No gateway that can send group frames has heard the member's reports since this time.
    uncovered_since: float = inf
    # Its set-up had only some of the group's windows, and may be sent again this many times.
    remaining_renewal_count: int = 0
    late_setup_at: float = -inf  # The latest time at which its set-up was preferred to a fragment

    @property
    def bit(self) -> int:
        """Return the member's bit in a member bitmap."""
        return 1 << self.membership.member_index

    def has_joined(self, collar: CollarState) -> bool:
        """Return whether the collar reports in this group's bursts."""
        status = collar.status
        return bool(
            status
            and status.has_valid_time
            and status.group_label == self.membership.group.label
            and collar.is_protocol_3
        )

    def has_heard_group(self, collar: CollarState) -> bool:
        return bool(collar.status and collar.status.has_heard_group and self.has_joined(collar))


@dataclass(eq=False, slots=True)
class GroupState:
    record: GroupRecord
    sessions: GroupSessions
    members: list[Member] = field(default_factory=list)
    # The times of the latest reports of a failed message, or of one that no node has sent
    forgery_times: tuple[float, ...] = ()
    setup_at: float = 0.0  # The time of the latest set-up for one of its members
    late_setup_at: float = -inf  # The latest `late_setup_at` of its members

    @property
    def group(self) -> Group:
        return self.record.group

    def record_forgery(self, now: float) -> None:
        self.forgery_times = (*self.forgery_times, now)[-_MIN_ATTACK_REPORT_COUNT:]

    def is_attacked(self, now: float) -> bool:
        """A few such reports can also be due to one member's wrong base or public key."""
        times = self.forgery_times
        return len(times) == _MIN_ATTACK_REPORT_COUNT and now - times[0] < _ATTACK_DURATION_S


class Roster:
    def __init__(self, region: Region, collars: Mapping[str, CollarState]) -> None:
        self.collars = collars
        self.groups: dict[int, GroupState] = {}  # The groups in use, by address.
        self.members: dict[str, Member] = {}  # The newest membership of each DevEUI.
        self.retired_groups: list[GroupState] = []  # Their sessions are still to be deleted.
        self._region = region

    def update_groups(self, ranch_groups: RanchGroups) -> None:
        """Replace the groups. Those that remain keep their state."""
        previous_counts = self.count_members()
        previous_states, self.groups, self.retired_groups = self.groups, {}, []
        for record in ranch_groups.records:
            address = record.group.address
            state = previous_states.get(address) or GroupState(record, GroupSessions(record, self._region))
            if record.is_retired:
                self.retired_groups.append(state)
                continue
            self.groups[address] = state
            state.record = record
            for index in range(len(state.members), len(record.dev_euis)):
                state.members.append(Member(record.dev_euis[index], Membership(record.group, index)))
        if self.count_members() != previous_counts:
            self._index_members()

    def count_members(self) -> dict[int, int]:
        """Return the number of member indices that each group in use has given out, by address."""
        return {address: len(state.members) for address, state in self.groups.items()}

    def find_joined_member(self, collar: CollarState) -> Member | None:
        member = self.members.get(collar.record.dev_eui)
        while member and not member.has_joined(collar):
            member = member.predecessor
        return member

    def is_replaced(self, state: GroupState) -> bool:
        """Return whether all members that are still in the ranch have a newer group."""
        return all(self.members[member.dev_eui] is not member for member, _ in self.iterate_collars(state))

    def is_test_due(self, state: GroupState, now: float) -> bool:
        """Once a member has heard the group, one frame tests all later ones when the set-ups have ended."""
        return now > state.setup_at + _TEST_DELAY_S or not any(
            member.has_heard_group(collar) for member, collar in self.iterate_collars(state)
        )

    def get_state(self, member: Member) -> GroupState:
        return self.groups[member.membership.group.address]

    def iterate_collars(self, state: GroupState) -> Iterator[tuple[Member, CollarState]]:
        """Yield the members that are still in one of the ranch's herds."""
        for member in state.members:
            if (collar := self.collars.get(member.dev_eui)) and collar.record.herd_id:
                yield member, collar

    def _index_members(self) -> None:
        self.members = {}
        for state in self.groups.values():
            for member in state.members:
                member.predecessor = self.members.get(member.dev_eui)
                self.members[member.dev_eui] = member
