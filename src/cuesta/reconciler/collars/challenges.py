"""Distinguishes a live report from an old one where frame counters cannot.

A challenge is a malformed body whose version is a nonce above all real versions. Every collar reports its
failure, and no earlier uplink can contain that answer.

The storage challenge proves that a report of a lost fence is from after the fence's receipt. The liveness
challenge proves that a report is from after the latest escape and the latest restore.
"""

from cuesta.protocol.fragment import NO_HINT, Fragment, Transfer, TransferPlan, encode_fragment
from cuesta.protocol.records import CollarRecord, StorageLoss
from cuesta.reconciler.collars.state import CollarState
from cuesta.reports.liveness import (
    MIN_NONCE_VERSION,
    build_liveness_transfer,
    build_nonce_transfer,
    has_proven_liveness,
    may_precede_restore,
)
from cuesta.reports.trackers import get_authenticated_tracker, get_counter_order
from cuesta.reports.tracking import Novelty, Reading

# This interval limits the versions that a collar consumes if no reissue helps it.
MIN_REISSUE_INTERVAL_S = 6 * 3600.0
_BODY = b"\x80" + bytes(4)  # The body is a truncated delta and a checksum.


def plan_challenge(transfer: Transfer) -> TransferPlan:
    payload_bytes = len(encode_fragment(Fragment(transfer, 0, NO_HINT, _BODY)))
    return TransferPlan(lambda _key, _dev_eui: b"", transfer, _BODY, len(_BODY), payload_bytes)


def build_storage_challenge(record: CollarRecord) -> Transfer:
    return build_nonce_transfer(f"{record.confirmed_version} {record.last_version}")


def detect_storage_loss(
    collar: CollarState, is_ignoring: bool, transfer: Transfer, reading: Reading, received_at: float
) -> StorageLoss | None:
    """`transfer` is from the uplink of `reading`, or from an earlier frame of the same sequence."""
    if transfer.version < MIN_NONCE_VERSION:
        return None
    record, report, is_proven = collar.record, reading.report, True
    if get_counter_order(collar):  # Anyone can compute the nonce, so only the latest authentic report proves.
        report, is_proven = reading.credible_report, reading.novelty is Novelty.LATEST
    if report is None or (collar.is_protocol_3 and not is_proven):
        return None
    if not (collar.lacks_fences(report.active) and transfer == build_storage_challenge(record)):
        return None
    is_new = record.confirmed_version not in (0, collar.settled_loss_version)
    if is_new or (is_ignoring and received_at > collar.reissued_at + MIN_REISSUE_INTERVAL_S):
        return StorageLoss(
            record.dev_eui, record.confirmed_version, received_at, record.last_version, is_new, is_proven
        )
    return None


def request_rollback_evidence(collar: CollarState, received_at: float) -> StorageLoss | None:
    """Give a collar that seems to be rolled back a new version, whose receipt no earlier report can have.

    It must have sent a valid old receipt first, because anyone can invent the rest of an old report.
    """
    record, tracker = collar.record, get_authenticated_tracker(collar)
    if not (tracker and tracker.legacy_receipt_version and record.last_version) or collar.is_protocol_3:
        return None
    if record.last_version > max(
        tracker.order.upgrade_version, record.confirmed_version, record.stored_version
    ):
        return None
    return StorageLoss(
        record.dev_eui,
        record.confirmed_version,
        received_at,
        record.last_version,
        is_new=False,
        is_proven=False,
    )


def build_liveness_challenge(collar: CollarState, now: float) -> bytes | None:
    """Return the payload of a challenge if the latest report would end an escape or make a herd ready."""
    record = collar.record
    if not (record.is_escaped or record.order_lost_at):
        return None
    if collar.may_have_lost_storage():
        return None  # Its answer would replace that to the storage challenge, before any active section.
    may_have_returned = record.is_escaped and collar.tracker.needs_return_challenge(collar)
    if not (may_have_returned or may_precede_restore(collar, now)) or has_proven_liveness(collar):
        return None
    plan = plan_challenge(build_liveness_transfer(collar))
    return plan.build_payload(record.key, record.dev_eui, 0, NO_HINT)
