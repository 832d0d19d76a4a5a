"""Distinguishes a collar that has lost its fences from an old report, whatever the order of uplinks.

Both report a version below the confirmed one. So a loss needs the answer to a downlink, which no report from
before the confirmation can contain. Any node recognises that answer without stored state.

The probe is a fragment of the confirmed version, in a transfer that no fence uses. A healthy collar ignores
it. But so does one that has activated a later version before its loss, or has received one since. The
challenge is for those: a malformed body of a version above all others, whose failure every collar reports.
"""

from zlib import crc32

from cuesta.protocol.fence import MAX_VERSION, Assignment
from cuesta.protocol.fragment import NO_HINT, Fragment, Transfer, TransferPlan, encode_fragment
from cuesta.protocol.records import CollarRecord

_PROBE_FRAGMENT_COUNT = 8  # The largest raw fence has fewer.
_CHALLENGE_BODY = b"\x80" + bytes(4)  # The body is a truncated delta and a checksum.
_CHALLENGE_VERSION_COUNT = 2**24


def build_probe_transfer(confirmed_version: int) -> Transfer:
    return Transfer(confirmed_version, is_raw=True, fragment_count=_PROBE_FRAGMENT_COUNT)


class StorageProbe(Assignment):
    """It is delivered like an assignment, within the gateways' airtime and with backoff."""

    def plan_transfer(self) -> TransferPlan:
        return _plan_fragments(build_probe_transfer(self.version), bytes(1))


def build_challenge_transfer(record: CollarRecord) -> Transfer:
    """Its version is a nonce that changes with each confirmation and each reissue."""
    return build_nonce_transfer(f"{record.confirmed_version} {record.last_version}")


def build_nonce_transfer(seed: str) -> Transfer:
    nonce = crc32(seed.encode()) % _CHALLENGE_VERSION_COUNT
    return Transfer(MAX_VERSION - nonce, is_raw=True, fragment_count=1)


def plan_challenge(transfer: Transfer) -> TransferPlan:
    return _plan_fragments(transfer, _CHALLENGE_BODY)


def _plan_fragments(transfer: Transfer, data: bytes) -> TransferPlan:
    payload_bytes = len(encode_fragment(Fragment(transfer, 0, NO_HINT, data)))
    body = data * transfer.fragment_count
    return TransferPlan(lambda _key, _dev_eui: b"", transfer, body, len(data), payload_bytes)
