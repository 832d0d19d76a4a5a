"""What the backend knows about groups: the values that storage and the reconciler exchange."""

import hashlib

from msgspec import Struct

from cuesta.protocol.v3.membership import Group

# The shared key of a protocol 2 group authorized this many versions above its ranch's counter.
GROUP_VERSION_HEADROOM = 6000


class GroupRecord(Struct, frozen=True):
    """Members are only ever appended, so a member index is never given to another collar."""

    group: Group
    dev_euis: tuple[str, ...]  # The members, in the order of their member indices.
    key_digests: tuple[bytes, ...]  # The digest of each member's key at the time when it was added.
    queue_address: str  # The queue address of one member. It identifies the network server's application.
    created_at: float
    session_periods: frozenset[int] = frozenset()  # The network server has the sessions of these periods.
    is_retired: bool = False  # The record remains only until the multicast sessions have been deleted.


class RanchGroups(Struct, frozen=True):
    records: tuple[GroupRecord, ...]  # The oldest record is first.
    last_version: int  # The ranch's version counter.


class Regrouping(Struct, frozen=True):
    """A change of a ranch's groups. It is saved only if the groups in use are the expected ones."""

    expected_member_counts: dict[int, int]  # The key is the group's address.
    retired_addresses: frozenset[int]
    new_records: tuple[GroupRecord, ...]
    extended_records: tuple[GroupRecord, ...] = ()  # Groups in use, with further members.


class SenderLease(Struct, frozen=True, gc=False):
    """The exclusive right to one frame counter of each of a group's windows in a period of time."""

    sender_index: int
    starts_at: float
    expires_at: float

    def covers(self, window_time: float) -> bool:
        return self.starts_at <= window_time < self.expires_at


def compute_key_digest(collar_key: bytes) -> bytes:
    return hashlib.sha256(collar_key).digest()[:8]
