"""Chooses the body that carries a target, from the collar's capabilities and what it is believed to hold."""

from cuesta.domain.schedules import is_due
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.fragment import TransferPlan, plan_due_notice, plan_move_list, plan_transfer
from cuesta.protocol.move_list import MoveList, list_kept_moves
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.settings import EncodingName
from cuesta.reconciler.transfers.handover_forms import choose_form
from cuesta.reconciler.transfers.lost_moves import build_placeholder, may_follow_lost_move
from cuesta.reconciler.transfers.target_selection import DueNotice, LostMoveRemoval


def plan_delivery(
    collar: CollarState, target: Assignment, encoding: EncodingName, max_payload_bytes: int
) -> TransferPlan:
    """Only the DELTA encoding relies on beliefs about the collar, so COMPACT repairs any wrong one."""
    if isinstance(target, DueNotice):
        return plan_due_notice(target.version)
    if isinstance(target, LostMoveRemoval):
        placeholder = build_placeholder(collar, target.version)
        return _plan_fence_body(collar, placeholder, encoding, max_payload_bytes)
    record = collar.record
    is_last = not record.assignments or record.assignments[-1].version <= target.version
    if is_last and target.activate_at is None and not target.predecessors:
        return _plan_fence_body(collar, target, encoding, max_payload_bytes)  # Most edits are of this kind.
    if may_follow_lost_move(collar, target):
        return _plan_fence_body(collar, target, encoding, max_payload_bytes)
    stored_moves = collar.list_stored_moves() if collar.announced_capabilities else []
    kept_moves = list_kept_moves(stored_moves, target.activate_at)
    moves = [target]
    is_planned = target not in record.superseded  # Otherwise further missed steps can follow it.
    if (
        is_planned
        and collar.has_reliable_clock
        and (free_count := collar.capabilities.plan_size - len(kept_moves) - 1) > 0
    ):
        moves += [item for item in record.assignments if item.version > target.version][:free_count]
    moves = [choose_form(collar, move, kept_moves + moves[:index]) for index, move in enumerate(moves)]
    is_marked_due = collar.is_protocol_2 and not collar.has_reliable_clock and target.activate_at is not None
    is_marked_due &= is_due(target.activate_at, collar.plan_time)
    is_plain = len(moves) == 1 and not moves[0].predecessors and not is_marked_due
    if is_plain and not kept_moves:
        return _plan_fence_body(collar, target, encoding, max_payload_bytes)
    preceding_fence = None
    if encoding == EncodingName.DELTA:
        preceding_fence = kept_moves[-1].fence if kept_moves else collar.find_fence(collar.active_version)
    return plan_move_list(
        MoveList(tuple(moves), is_marked_due),
        is_raw=encoding == EncodingName.RAW,
        held_fences=_list_held_fences(collar, target, encoding, kept_moves),
        preceding_fingerprint=preceding_fence.fingerprint if preceding_fence else None,
        max_payload_bytes=max_payload_bytes,
    )


def _plan_fence_body(
    collar: CollarState, target: Assignment, encoding: EncodingName, max_payload_bytes: int
) -> TransferPlan:
    return plan_transfer(
        target,
        is_raw=encoding == EncodingName.RAW,
        held_fences=_list_held_fences(collar, target, encoding, []),
        max_payload_bytes=max_payload_bytes,
    )


def _list_held_fences(
    collar: CollarState, target: Assignment, encoding: EncodingName, kept_moves: list[Assignment]
) -> tuple[Fence, ...]:
    """List the fences to which the body of `target` may refer."""
    transfer = collar.progress.transfer
    has_started = transfer and transfer.version == target.version  # Only a full encoding is ever partial.
    if has_started or encoding != EncodingName.DELTA:
        return ()
    fences = collar.record.held_fences
    if kept_moves:
        stored_fences = (move.fence for move in reversed(kept_moves) if move.fence.rings)
        fences = tuple(dict.fromkeys((*stored_fences, *fences)))
    return fences and fences[: collar.capabilities.known_fence_count]
