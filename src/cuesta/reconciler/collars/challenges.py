"""Distinguishes a live report from an old one where frame counters cannot.

A challenge is a malformed body whose version is a nonce above all real versions. Every collar reports its
failure, and no earlier uplink can contain that answer.

The storage challenge proves that a report of a lost fence is from after the fence's receipt. The liveness
challenge proves that a report is from after the latest escape and the latest restore.
"""

from zlib import crc32

from cuesta.domain.report_order import MIN_RESTART_DURATION_S
from cuesta.protocol.fence import MAX_VERSION
from cuesta.protocol.fragment import NO_HINT, Fragment, Transfer, TransferPlan, encode_fragment
from cuesta.protocol.records import CollarRecord, StorageLoss
from cuesta.protocol.report import Containment, Report
from cuesta.reconciler.collars.state import CollarState

# This interval limits the versions that a collar consumes if no reissue helps it.
MIN_REISSUE_INTERVAL_S = 6 * 3600.0
_BODY = b"\x80" + bytes(4)  # The body is a truncated delta and a checksum.
_NONCE_COUNT = 2**24


def plan_challenge(transfer: Transfer) -> TransferPlan:
    payload_bytes = len(encode_fragment(Fragment(transfer, 0, NO_HINT, _BODY)))
    return TransferPlan(lambda _key, _dev_eui: b"", transfer, _BODY, len(_BODY), payload_bytes)


def build_storage_challenge(record: CollarRecord) -> Transfer:
    return _build_transfer(f"{record.confirmed_version} {record.last_version}")


def detect_storage_loss(
    collar: CollarState, is_ignoring: bool, transfer: Transfer, report: Report, received_at: float
) -> StorageLoss | None:
    """`transfer` is from `report`, or from an earlier frame of the same sequence."""
    record = collar.record
    if not (collar.lacks_fences(report.active) and transfer == build_storage_challenge(record)):
        return None
    is_new = record.confirmed_version not in (0, collar.settled_loss_version)
    if is_new or (is_ignoring and received_at > collar.reissued_at + MIN_REISSUE_INTERVAL_S):
        return StorageLoss(record.dev_eui, record.confirmed_version, received_at, record.last_version, is_new)
    return None


def build_liveness_challenge(collar: CollarState, now: float) -> bytes | None:
    """Return the payload of a challenge if the latest report would end an escape or make a herd ready."""
    if collar.may_have_lost_storage():
        return None  # Its answer would replace that to the storage challenge, before any active section.
    record, active = collar.record, collar.active
    may_have_returned = (
        record.is_escaped
        and (
            collar.order.may_be_replay
            or collar.order.may_be_lost_uplink
            or collar.order.may_be_unsaved_uplink
            or collar.observation.needs_challenge
        )
        and active is not None
        and active.containment in (Containment.CONTAINED, Containment.NO_FENCE)
    )
    if not (may_have_returned or may_precede_restore(collar, now)) or has_proven_liveness(collar):
        return None
    plan = plan_challenge(_build_liveness_transfer(collar))
    return plan.build_payload(record.key, record.dev_eui, 0, NO_HINT)


def has_proven_liveness(collar: CollarState) -> bool:
    return collar.reported_transfer == _build_liveness_transfer(collar)


def may_precede_restore(collar: CollarState, now: float) -> bool:
    """Return whether the latest report agrees with a restored receipt, but can be from before the restore.

    A sequence of reports that lasts as long as a restart needs no challenge, because a live uplink would have
    interrupted a replay. A busy gateway therefore delays no herd for longer than that.
    """
    record, active = collar.record, collar.active
    if not (record.order_lost_at and active and active.receipt.version == record.confirmed_version):
        return False
    return not (
        (collar.observation.version_reported_at or 0) >= record.order_lost_at
        or now - collar.observation.first_arrived_at >= MIN_RESTART_DURATION_S
        or has_proven_liveness(collar)
    )


def _build_liveness_transfer(collar: CollarState) -> Transfer:
    # The stored `escaped_at` can be outdated, so `first_arrived_at` gives each owner its own nonces.
    times = collar.order.escaped_at, collar.record.order_lost_at, collar.observation.first_arrived_at
    return _build_transfer(str(times))


def _build_transfer(seed: str) -> Transfer:
    return Transfer(MAX_VERSION - crc32(seed.encode()) % _NONCE_COUNT, is_raw=True, fragment_count=1)
