"""Applies an operation to the model, and records its change for a later undo."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

from cuesta.checker.model import edits, herds, operations, undo
from cuesta.checker.model.state import Change, Delta, RanchModel

_Handlers = dict[type, Callable[[RanchModel, Any], None]]
_Reversal = operations.Undo | operations.CancelEdit
_UNDOABLE_HANDLERS: _Handlers = {
    operations.SaveEdit: edits.save_edit,
    operations.SaveTransit: edits.save_transit,
    operations.ReplacePlan: edits.replace_plan,
    operations.CancelEdit: edits.cancel_edit,
    operations.RejoinHerd: herds.rejoin_herd,
    operations.ReleaseRanch: edits.release_ranch,
    operations.ReleaseHerds: edits.release_named_herds,
    operations.UndoReleases: undo.undo_releases,
    operations.UndoEdit: undo.undo_edit,
    operations.UndoChange: undo.undo_change,
    operations.UndoHerdChange: undo.undo_herd_change,
    operations.UndoRelease: undo.undo_release,
}
_HANDLERS: _Handlers = {
    **_UNDOABLE_HANDLERS,
    operations.CreateHerd: herds.create_herd,
    operations.JoinHerd: herds.join_herd,
    operations.MergeHerds: herds.merge_herds,
    operations.RenameHerd: herds.rename_herd,
    operations.DeleteHerd: herds.delete_herd,
    operations.RegisterCollars: herds.register_collars,
    operations.ReplaceCollar: herds.replace_collar,
    operations.RetireCollar: herds.retire_collar,
}


def apply_operation(
    before: RanchModel, operation: operations.Operation, author: str = "", is_reviewed: bool = False
) -> RanchModel:
    """Return the ranch after `operation`, or raise RefusalError or UnspecifiedError."""
    ranch = replace(before.copy(), author=author, delivered_moves=frozenset(), suspended_drops=())
    ranch.suspended_deltas = {}
    _HANDLERS[type(operation)](ranch, operation)
    keys = [key for key, moves in ranch.timelines.items() if moves != before.timelines.get(key, ())]
    edits.record_postponed_destinations(before, ranch, keys)
    edits.drop_unused_transits(ranch, keys)
    if not is_reviewed:
        undo.protect_later_moves(before, ranch, operation)
    ranch.max_move_count = max([ranch.max_move_count, *(len(ranch.timelines[key]) for key in keys)])
    deltas = {
        key: Delta(tuple(set(moves).difference(old_moves)), tuple(set(old_moves).difference(moves)))
        for key in keys
        if (moves := ranch.timelines[key]) != (old_moves := before.timelines.get(key, ()))
    }
    if isinstance(operation, _Reversal):
        ranch.reassigning_authors |= {
            ranch.get_current_move(key).name or key: (len(ranch.changes), author) for key in deltas
        }
        # A move that stays due keeps its lack of a handover only while a collar may lack it.
        ranch.reassigned_moves |= {
            (key, move.name)
            for key in deltas
            if (move := ranch.get_current_move(key)) != before.get_current_move(key)
            or (key, move.name) in before.delivered_moves
        }
    deltas |= ranch.suspended_deltas
    changed_keys = {*deltas, *(drop.timeline_key for drop in ranch.suspended_drops)}
    ranch.changes[operation.label] = Change(
        len(ranch.changes),
        author,
        deltas,
        is_undoable=type(operation) in _UNDOABLE_HANDLERS,
        is_individual=changed_keys.isdisjoint(ranch.herd_keys.values()),
        is_plan=isinstance(operation, operations.ReplacePlan),
        is_undo=isinstance(operation, operations.Undo),
        suspended_drops=ranch.suspended_drops,
    )
    ranch.drop_ended_moves(ranch.collars.values())  # No undo restores an ended move.
    return ranch
