"""Removes stored moves that a restore has lost, and whose times are therefore unknown.

A move list keeps the stored moves before its own. A fence body keeps none, but it has no handover. A move
that needs one therefore follows a placeholder: a fence body that is never due, and that any move replaces.
"""

from cuesta.domain.schedules import is_due
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag
from cuesta.reconciler.collars.state import CollarState

_MAX_ACTIVATION_TIME = 2**32 - 1


def build_placeholder(collar: CollarState, version: int) -> Assignment:
    """It has the active fence, so that a collar with a wrong clock stays as it is."""
    return Assignment(version, collar.find_fence(collar.active_version) or NO_FENCE, _MAX_ACTIVATION_TIME)


def may_follow_lost_move(collar: CollarState, target: Assignment) -> bool:
    """Return whether the collar can store a lost move before the pending `target`."""
    record, version = collar.record, collar.newest_version
    if not (
        record.may_be_ahead_of_backup
        and not is_due(target.activate_at, collar.plan_time)
        and collar.stored
        and version > max(collar.active_version, record.stored_version)
        and collar.find_fence(version) is None
    ):
        return False
    placeholder = build_placeholder(collar, version)
    return collar.stored.tag != compute_receipt_tag(
        ReceiptKind.STORED, record.key, record.dev_eui, placeholder
    )
