"""Decides from a collar's answer to a probe or a challenge whether its plan needs new versions."""

from cuesta.protocol.fragment import Transfer
from cuesta.protocol.records import StorageLoss
from cuesta.protocol.report import Report
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.collars.storage_probe import build_challenge_transfer, build_probe_transfer
from cuesta.reconciler.transfers.delivery import Delivery

# This interval limits the versions that a collar consumes if no reissue helps it.
MIN_REISSUE_INTERVAL_S = 6 * 3600.0


def detect_storage_loss(
    collar: CollarState, delivery: Delivery | None, transfer: Transfer, report: Report, received_at: float
) -> StorageLoss | None:
    """`transfer` is from `report`, or from an earlier frame of the same sequence."""
    record = collar.record
    version = collar.record.confirmed_version
    is_unsettled = version not in (0, collar.settled_loss_version)
    if transfer == build_probe_transfer(version):
        return StorageLoss(record.dev_eui, version, received_at) if is_unsettled else None
    if not (collar.lacks_fences(report.active) and transfer == build_challenge_transfer(record)):
        return None
    is_ignored = (
        delivery and delivery.is_ignored and received_at > collar.reissued_at + MIN_REISSUE_INTERVAL_S
    )
    if is_unsettled or is_ignored:
        return StorageLoss(record.dev_eui, version, received_at, record.last_version, is_new=is_unsettled)
    return None
