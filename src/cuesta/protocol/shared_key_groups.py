"""Ends the memberships of released protocol 2 collars in groups whose shared key could authorize a fence."""

from cuesta.protocol.fragment import NO_HINT, Fragment, Transfer, encode_fragment
from cuesta.protocol.tags import compute_group_leave_checksum

_LEAVE_PREFIX = bytes([0x34])


def build_leave_payload(key: bytes, dev_eui: str) -> bytes:
    data = _LEAVE_PREFIX + compute_group_leave_checksum(key, dev_eui)
    return encode_fragment(Fragment(Transfer(version=0, is_raw=False, fragment_count=1), 0, NO_HINT, data))
