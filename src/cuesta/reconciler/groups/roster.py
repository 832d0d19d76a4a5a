"""A ranch's groups, and what each member's reports show about its membership."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from math import inf

from msgspec import Struct

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.multicast import MulticastSession
from cuesta.lorawan.regions import Channel, Region
from cuesta.protocol.bursts import CYCLE_MS
from cuesta.protocol.group import Group, Membership
from cuesta.protocol.group_records import GroupRecord, RanchGroups, compute_member_key_digest
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.machine import Downlink
from cuesta.reconciler.groups.member_transfer import MemberTransfer

CYCLE_S = CYCLE_MS / 1000


class Member(Struct, gc=False):
    dev_eui: str
    membership: Membership
    predecessor: "Member | None" = None  # An older group serves the collar until it has joined this one.
    transfer: MemberTransfer | None = None
    # The member had heard no frame by its latest report, and this one has followed that report.
    test_frame: Downlink | None = None
    failed_gateway_ids: tuple[str, ...] = ()  # This has one entry for each test frame that the member missed.
    suspended_until: float = 0.0
    # No gateway that can send group frames has heard the member's reports since this time.
    uncovered_since: float = inf

    def has_joined(self, collar: CollarState) -> bool:
        """Return whether the collar reports in this group's bursts."""
        status = collar.status
        return bool(status and status.has_valid_time and status.group_label == self.membership.group.label)

    def has_heard_group(self, collar: CollarState) -> bool:
        return bool(collar.status and collar.status.has_heard_group and self.has_joined(collar))


@dataclass(eq=False, slots=True)
class GroupState:
    record: GroupRecord
    session: MulticastSession
    members: list[Member] = field(default_factory=list)
    needs_session: bool = False  # This is true while a member awaits its set-up.
    has_session: bool = False  # This node knows that the network server has `session`.

    @property
    def group(self) -> Group:
        return self.record.group

    def record_session(self) -> None:
        self.needs_session = False
        self.has_session = True


class Roster:
    def __init__(self, region: Region, collars: Mapping[str, CollarState]) -> None:
        self.collars = collars
        self.groups: dict[int, GroupState] = {}  # These are the groups in use, by address.
        self.members: dict[str, Member] = {}  # This maps each DevEUI to the collar's newest membership.
        self.retired_sessions: list[MulticastSession] = []
        self.last_version = 0
        self._region = region

    def update_groups(self, ranch_groups: RanchGroups) -> None:
        """Replace the groups. Those that remain keep their state."""
        self.last_version = ranch_groups.last_version
        previous_addresses = list(self.groups)
        self.groups = {
            record.group.address: self.groups.get(record.group.address) or self._create_state(record)
            for record in ranch_groups.records
            if not record.is_retired
        }
        if list(self.groups) != previous_addresses:
            self._index_members()
        self.retired_sessions = [
            self._build_session(record) for record in ranch_groups.records if record.is_retired
        ]

    def find_joined_member(self, collar: CollarState) -> Member | None:
        member = self.members.get(collar.record.dev_eui)
        while member and not member.has_joined(collar):
            member = member.predecessor
        return member

    def is_replaced(self, state: GroupState) -> bool:
        """Return whether all members have a newer group."""
        return all(self.members[member.dev_eui] is not member for member in state.members)

    def is_key_trusted(self, state: GroupState) -> bool:
        """A member that has left the ranch, or that needed a new key, can have disclosed the group key.

        Each use of the key checks this, because saving the group's retirement can be late or fail.
        """
        keys = (collar.record.key for _, collar in self.iterate_collars(state) if collar.record.herd_id)
        return compute_member_key_digest(keys) == state.record.member_key_digest

    def get_state(self, member: Member) -> GroupState:
        return self.groups[member.membership.group.address]

    def iterate_collars(self, state: GroupState) -> Iterator[tuple[Member, CollarState]]:
        """Yield the members that are still in the ranch."""
        for member in state.members:
            if collar := self.collars.get(member.dev_eui):
                yield member, collar

    def _index_members(self) -> None:
        self.members = {}
        for state in self.groups.values():
            for member in state.members:
                member.predecessor = self.members.get(member.dev_eui)
                self.members[member.dev_eui] = member

    def _create_state(self, record: GroupRecord) -> GroupState:
        members = [
            Member(dev_eui, Membership(record.group, index)) for index, dev_eui in enumerate(record.dev_euis)
        ]
        return GroupState(record, self._build_session(record), members)

    def _build_session(self, record: GroupRecord) -> MulticastSession:
        group = record.group
        network_key, application_key = group.derive_session_keys()
        channel = Channel(
            group.frequency_hz, DataRate(group.spreading_factor, self._region.downlink_bandwidth_hz)
        )
        return MulticastSession(record.queue_address, group.address, network_key, application_key, channel)
