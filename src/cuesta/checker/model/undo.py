"""Operations that revert a change. Each function modifies `ranch`."""

from collections.abc import Collection, Iterable

from cuesta.checker.model import operations
from cuesta.checker.model.edits import apply_policy, drop_unused_transits, release_herds
from cuesta.checker.model.state import (
    Change,
    Delta,
    RanchModel,
    RefusalError,
    Suspension,
    UnspecifiedError,
    pair_plans,
)
from cuesta.checker.model.suspensions import (
    list_suspending_releases,
    restore_suspended_moves,
    suspend_moves,
    take_suspended_moves,
)


def undo_change(ranch: RanchModel, undo: operations.UndoChange) -> None:
    change = _get_change(ranch, undo.change_label)
    if not _repeat_release(ranch, change, undo.label):
        _revert_change(ranch, change)


def _repeat_release(ranch: RanchModel, change: Change, label: str) -> bool:
    """If `change` undid a release, release those of its herds that have no later fence, and return True."""
    releases = [
        (key, move) for key, delta in change.deltas.items() for move in delta.dropped if move.release_label
    ]
    keys = {
        key
        for key, move in releases
        if key in ranch.timelines and ranch.get_current_move(key).sequence < move.sequence
    }
    if releases and not keys:
        raise RefusalError("superseded")
    release_herds(ranch, label, keys)
    return bool(keys)


def undo_herd_change(ranch: RanchModel, undo: operations.UndoHerdChange) -> None:
    try:
        _revert_change(ranch, _select_herd_change(ranch, undo.herd_id))
    except RefusalError as error:
        raise UnspecifiedError("the model covers only the undo of a herd's latest change") from error


def _select_herd_change(ranch: RanchModel, herd_id: str) -> Change:
    """Return the herd's part of its latest change, if no undo or change of herds has followed that."""
    keys = {
        ranch.get_herd_key(herd_id),
        *(ranch.collars[member].timeline_key for member in ranch.list_members(herd_id)),
    }
    for change in reversed(ranch.changes.values()):
        if change.is_undo or not change.is_undoable:
            break
        deltas = {key: delta for key, delta in change.deltas.items() if key in keys}
        drops = tuple(drop for drop in change.suspended_drops if drop.timeline_key in keys)
        if deltas or drops:
            return change._replace(deltas=deltas, suspended_drops=drops)
    raise UnspecifiedError(f"an undo or a change of herds follows the latest change of herd {herd_id}")


def undo_edit(ranch: RanchModel, undo: operations.UndoEdit) -> None:
    change = _get_change(ranch, undo.edit_name.partition(".")[0])
    if _repeat_release(ranch, change, undo.label):
        return
    before = ranch.copy()
    if change.is_plan:
        deltas = {
            key: Delta(tuple(move for move in delta.added if move.name == undo.edit_name), ())
            for key, delta in change.deltas.items()
        }
        change = change._replace(deltas=deltas, suspended_drops=())
    deltas = _revert_change(ranch, change)
    added_moves = (move for delta in change.deltas.values() for move in delta.added)
    is_release = any(move.release_label == undo.edit_name for move in added_moves)
    for key, delta in deltas.items():
        if key not in ranch.timelines or ranch.get_current_move(key) == before.get_current_move(key):
            continue
        other_moves = [move for move in before.list_pending_moves(key) if move not in delta.added]
        apply_policy(ranch, key, other_moves, undo.scheduled_moves or ("keep" if is_release else None))


def protect_later_moves(before: RanchModel, ranch: RanchModel, undo: operations.Operation) -> None:
    """Refuse an undo that has not been reviewed, if it drops a later move of another author."""
    if isinstance(undo, operations.UndoEdit):
        change = before.changes[undo.edit_name.partition(".")[0]]
    elif isinstance(undo, operations.UndoChange):
        change = before.changes[undo.change_label]
    elif isinstance(undo, operations.UndoHerdChange):
        change = _select_herd_change(before, undo.herd_id)
    else:
        return
    authors = [
        move.author
        for key in before.herd_keys.values()
        for move in set(before.list_live_moves(key)).difference(ranch.timelines[key])
        if move.destination_s is not None and move.sequence > change.sequence
    ]
    if ranch.is_released_by(undo.label):
        authors = [
            move.author
            for key in before.timelines
            for move in set(before.list_live_moves(key)).difference(ranch.timelines[key])
            if move.sequence > change.sequence
        ]
    elif isinstance(undo, operations.UndoEdit) and undo.scheduled_moves == "cancel":
        herd_keys = [*before.herd_keys.values(), *(collar.herd_key for collar in before.collars.values())]
        assignments = [
            before.reassigning_authors.get(move.name or herd_key, (move.sequence, move.author))
            for herd_key, (old_moves, moves) in zip(herd_keys, pair_plans(before, ranch), strict=True)
            for move in set(old_moves).difference(moves or ())
        ]
        authors += [author for sequence, author in assignments if sequence > change.sequence]
    if any(author != ranch.author for author in authors):
        raise RefusalError("plan_changed")


def undo_release(ranch: RanchModel, _: operations.UndoRelease) -> None:
    if not _list_releases(ranch):
        raise RefusalError("not_released")
    _revert_releases(ranch)


def undo_releases(ranch: RanchModel, undo: operations.UndoReleases) -> None:
    def select_herds(keys: Iterable[str], labels: Collection[str]) -> list[str]:
        return [key for key in keys if ranch.get_current_move(key).release_label in labels]

    herd_keys = select_herds(ranch.herd_keys.values(), undo.release_labels)
    while herd_keys := select_herds(herd_keys, undo.undone_labels):
        move = max(map(ranch.get_current_move, herd_keys), key=lambda each: each.sequence)
        change = ranch.changes[move.release_label or ""]
        other_keys = set(ranch.herd_keys.values()).difference(herd_keys)
        deltas = {key: delta for key, delta in change.deltas.items() if key not in other_keys}
        _revert_change(ranch, change._replace(deltas=deltas))


def copy_without_releases(ranch: RanchModel) -> RanchModel:
    resumed = ranch.copy()
    _revert_releases(resumed)
    return resumed


def _revert_releases(ranch: RanchModel) -> None:
    while releases := _list_releases(ranch):
        _revert_change(ranch, max(releases, key=lambda change: change.sequence))


def _list_releases(ranch: RanchModel) -> list[Change]:
    labels = [ranch.get_current_move(key).release_label for key in ranch.herd_keys.values()]
    return [ranch.changes[label] for label in labels if label]


def _get_change(ranch: RanchModel, label: str) -> Change:
    if label not in ranch.changes:
        raise UnspecifiedError(f"change {label} was not saved")
    if not ranch.changes[label].is_undoable:
        raise RefusalError("not_undoable")
    return ranch.changes[label]


def _revert_change(ranch: RanchModel, change: Change) -> dict[str, Delta]:
    """Return the deltas of `change`, including the dropped moves that are no longer suspended."""
    former_changes = dict(ranch.changes)
    _revert_suspended_moves(ranch, change)
    deltas = restore_suspended_moves(ranch, change).deltas
    keys = [key for key in ranch.herd_keys.values() if revert_delta(ranch, key, deltas.get(key))]
    keys += [
        collar.timeline_key
        for collar in ranch.collars.values()
        if (change.is_individual or collar.herd_key in keys)
        and revert_delta(ranch, collar.timeline_key, deltas.get(collar.timeline_key))
    ]
    if not keys and ranch.changes == former_changes:
        raise RefusalError("superseded")
    return deltas


def _revert_suspended_moves(ranch: RanchModel, change: Change) -> None:
    """Where one release has suspended all the moves that `change` added, revert it in what would resume."""
    herd_keys = {key: key for key in ranch.herd_keys.values()}
    if change.is_individual:
        herd_keys = {collar.timeline_key: collar.herd_key for collar in ranch.collars.values()}
    for key, herd_key in herd_keys.items():
        delta = change.deltas.get(key)
        if not (delta and (labels := list_suspending_releases(ranch, herd_key, key, delta.added))):
            continue
        if not set(delta.added).isdisjoint(ranch.list_live_moves(key)):
            continue  # Another undo has made them pending again.
        resumed = copy_without_releases(ranch)
        moves = resumed.timelines[key]
        drops = [drop for drop in change.suspended_drops if drop.timeline_key == key]
        former_moves = tuple(move for drop in drops for move in drop.moves)
        if not revert_delta(resumed, key, Delta(delta.added, delta.dropped + former_moves)):
            continue
        if key == herd_key and set(moves).difference(resumed.timelines[key]) != set(delta.added):
            continue
        restored = tuple(move for move in resumed.timelines[key] if move not in moves)
        for label in labels:
            take_suspended_moves(ranch, label, key, set(delta.added).intersection)
            suspend_moves(ranch, label, key, tuple(move for move in restored if move not in former_moves))
        drops = [
            drop._replace(moves=tuple(move for move in drop.moves if move in restored)) for drop in drops
        ]
        restore_suspended_moves(ranch, change._replace(deltas={}, suspended_drops=tuple(drops)))
        if restored:
            ranch.suspended_deltas[key] = Delta(restored, delta.added)
        else:
            ranch.suspended_drops += tuple(Suspension(label, key, delta.added) for label in labels)


def revert_delta(ranch: RanchModel, key: str, delta: Delta | None) -> bool:
    """Revert `delta` in one timeline, unless it is superseded there. Return whether it was reverted."""
    if delta is None:
        return False
    added, dropped = delta
    moves = ranch.timelines[key]
    live_moves = ranch.list_live_moves(key)
    if added and set(added).isdisjoint(live_moves):
        return False
    ranch.drop_moves(key, added)
    used_times_s = {move.time_s for move in ranch.list_pending_moves(key)}
    ranch.add_moves(key, [move for move in dropped if move.time_s not in used_times_s])
    drop_unused_transits(ranch, [key])
    ranch.drop_ended_moves(collar for collar in ranch.collars.values() if collar.timeline_key == key)
    if ranch.list_live_moves(key) == live_moves:
        ranch.timelines[key] = moves
    return ranch.timelines[key] != moves
