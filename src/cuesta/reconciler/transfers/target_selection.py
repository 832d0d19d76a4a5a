"""Chooses what a collar should receive next."""

from cuesta.domain.schedules import is_due
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.report import TransferState
from cuesta.reconciler.collars.challenges import build_storage_challenge
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.transfers.handover_forms import depends_on_active_version, find_missed_step
from cuesta.reconciler.transfers.lost_moves import may_follow_lost_move
from cuesta.reports.liveness import may_precede_restore

_ACTIVATION_TOLERANCE_S = 60.0
# A long plan is topped up only once this fraction of the collar's plan is free, several moves per downlink.
_REFILL_FRACTION = 1 / 3


class DueNotice(Assignment):
    """Makes a protocol 2 collar activate a version that it holds, and send the receipt."""


class StorageChallenge(Assignment):
    """Tests a collar that reports a version below its confirmed one."""


class LostMoveRemoval(Assignment):
    """Replaces the stored moves with a placeholder. Its times are those of the move that must follow."""


def select_target(collar: CollarState) -> Assignment | None:
    """Return the newest assignment that is due, else the next one that the collar has room for."""
    record, active_version, newest_version = collar.record, collar.active_version, collar.newest_version
    upcoming: list[Assignment] = []
    due = None
    may_store = collar.has_reliable_clock
    for assignment in record.assignments:
        if is_due(assignment.activate_at, collar.plan_time):
            due = assignment
            upcoming = []
        elif assignment.version <= active_version:
            may_store = False
        else:
            upcoming.append(assignment)
    if record.restored_version and _is_withheld(collar, [due] if due else upcoming):
        due, upcoming = None, []
    # A report below the confirmed version can be a replay, which says nothing about the active fence.
    if (
        due
        and due.version > newest_version
        and not (collar.may_have_lost_storage() and depends_on_active_version(collar, due))
    ):
        return find_missed_step(collar, due) or due
    if collar.may_have_lost_storage():
        if collar.reported_transfer == build_storage_challenge(record):
            return None  # While the collar acknowledges downlinks, a small report has no active section.
        return StorageChallenge(record.confirmed_version, NO_FENCE, assigned_at=record.confirmed_at)
    if due and _needs_due_notice(collar, due):
        return DueNotice(
            due.version, NO_FENCE, due.activate_at, due.urgent, due.assigned_at, is_release=due.is_release
        )
    return _select_upcoming(collar, upcoming) if may_store else None


def _is_withheld(collar: CollarState, assignments: list[Assignment]) -> bool:
    """A restored plan is sent only to a collar that has a receipt for its active and its stored version."""
    record = collar.record
    if not assignments or assignments[0].version > record.restored_version:
        return False
    return (
        not (collar.active and collar.stored)
        or collar.active_version > record.confirmed_version
        or collar.newest_version > max(record.confirmed_version, record.stored_version)
        or may_precede_restore(collar, collar.uplink_at)
    )


def _needs_due_notice(collar: CollarState, due: Assignment) -> bool:
    if not (collar.is_protocol_2 and collar.active) or due.version <= collar.record.confirmed_version:
        return False
    receipt = collar.active.receipt
    if receipt.version >= due.version:
        # Only short reports were heard. They continue until a partial transfer is complete.
        is_receiving = (
            collar.progress.state is TransferState.RECEIVING and collar.record.assignments[-1] != due
        )
        return receipt.version == due.version and not (receipt.tag or is_receiving)
    if due.version > collar.record.stored_version:
        return False  # A notice names only a version, which another database can have given to another move.
    is_late = collar.last_seen_at > (due.activate_at or 0) + _ACTIVATION_TOLERANCE_S
    return is_late or not collar.has_reliable_clock


def _select_upcoming(collar: CollarState, upcoming: list[Assignment]) -> Assignment | None:
    newest_version = collar.newest_version
    unsent = [assignment for assignment in upcoming if assignment.version > newest_version]
    if not unsent:
        return None
    if unsent[0].predecessors and collar.may_announce_capabilities:
        return None  # Without the capabilities of the next full report, the move would have no handover.
    if collar.record.may_be_ahead_of_backup and not collar.stored:
        return None  # A move list could keep a lost move, which no later report would show.
    move, version = unsent[0], newest_version + 1
    needs_handover = move.predecessors and collar.capabilities.handover
    if (
        needs_handover
        and may_follow_lost_move(collar, move)
        and collar.find_fence(collar.active_version)
        and not collar.list_stored_moves()
        and collar.find_fence(version) is None
    ):
        return LostMoveRemoval(version, NO_FENCE, move.activate_at, move.urgent, move.assigned_at)
    plan_size = collar.capabilities.plan_size
    free_count = plan_size - len(collar.list_stored_moves())
    batch_size = 1 if collar.holds_withdrawn_move else min(len(unsent), plan_size * _REFILL_FRACTION)
    return unsent[0] if free_count >= batch_size else None
