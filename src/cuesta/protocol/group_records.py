"""What the backend knows about groups: the values that storage and the reconciler exchange."""

import hashlib
from collections.abc import Iterable

from msgspec import Struct

from cuesta.protocol.group import Group

# A new group's key authorizes this many versions above its ranch's counter.
GROUP_VERSION_HEADROOM = 6000


class GroupRecord(Struct, frozen=True):
    """It never changes, so a member index is never given to another collar under the same key."""

    group: Group
    dev_euis: tuple[str, ...]  # These are the members, in the order of their member indices.
    # The digest shows whether a member's key has changed since the group was created.
    member_key_digest: bytes
    # This is the queue address of one member. It identifies the network server's application.
    queue_address: str
    created_at: float
    is_retired: bool = False  # The record remains only until the multicast session has been deleted.


class RanchGroups(Struct, frozen=True):
    records: tuple[GroupRecord, ...]  # The oldest record is first.
    last_version: int  # This is the ranch's version counter.


class Regrouping(Struct, frozen=True):
    """A change of a ranch's groups. It is saved only if the groups in use are `expected_addresses`."""

    expected_addresses: frozenset[int]
    retired_addresses: frozenset[int]
    new_records: tuple[GroupRecord, ...]


def compute_member_key_digest(collar_keys: Iterable[bytes]) -> bytes:
    return hashlib.sha256(b"".join(collar_keys)).digest()
