"""The moves that releases have suspended, which are the dropped moves of their changes."""

from collections.abc import Callable, Iterable

from cuesta.checker.model.state import Change, Delta, Move, RanchModel, Suspension, Timeline

MoveSelector = Callable[[Timeline], Iterable[Move]]


def list_active_releases(ranch: RanchModel, herd_key: str) -> list[str]:
    """Return the labels of the herd's releases that `release/undo` would undo, the earliest first."""
    labels: list[str] = []
    resumed = RanchModel(ranch.now_s, timelines={herd_key: ranch.timelines[herd_key]})
    while label := (move := resumed.get_current_move(herd_key)).release_label:
        labels.insert(0, label)
        resumed.drop_moves(herd_key, [move])
        resumed.add_moves(herd_key, _get_suspended_moves(ranch, label, herd_key))
    return labels


def list_suspending_releases(ranch: RanchModel, herd_key: str, key: str, moves: Timeline) -> list[str]:
    """Return the labels of the herd's active releases that have each suspended all of `moves`."""
    labels = list_active_releases(ranch, herd_key) if moves else []
    return [
        release_label
        for release_label in labels
        if set(moves) <= set(_get_suspended_moves(ranch, release_label, key))
    ]


def drop_suspended_moves(ranch: RanchModel, herd_key: str, key: str, select_moves: MoveSelector) -> None:
    """`key` is `herd_key`, or the timeline key of one of the herd's collars."""
    for label in list_active_releases(ranch, herd_key):
        if moves := take_suspended_moves(ranch, label, key, select_moves):
            ranch.suspended_drops += (Suspension(label, key, moves),)


def take_suspended_moves(
    ranch: RanchModel, label: str, key: str, select_moves: MoveSelector = tuple
) -> Timeline:
    moves = _get_suspended_moves(ranch, label, key)
    if taken := tuple(select_moves(moves)):
        _set_suspended_moves(ranch, label, key, tuple(move for move in moves if move not in taken))
    return taken


def suspend_moves(ranch: RanchModel, label: str, key: str, moves: Timeline) -> None:
    present = _get_suspended_moves(ranch, label, key)
    if missing := _subtract_moves(moves, present):
        _set_suspended_moves(ranch, label, key, present + missing)


def restore_suspended_moves(ranch: RanchModel, change: Change) -> Change:
    """Suspend again what `change` dropped. Return it with the moves whose release is over in its deltas."""
    herd_keys = {collar.timeline_key: collar.herd_key for collar in ranch.collars.values()}
    deltas = dict(change.deltas)
    for label, key, moves in change.suspended_drops:
        added, dropped = deltas.get(key, ((), ()))
        if key not in ranch.timelines or (added and set(added).isdisjoint(ranch.list_live_moves(key))):
            continue
        labels = list_active_releases(ranch, herd_keys.get(key, key))
        if not labels:
            deltas[key] = Delta(added, dropped + moves)
        elif key in herd_keys:
            suspend_moves(ranch, labels[0], key, moves)
        elif label in labels:
            suspend_moves(ranch, label, key, moves)
        else:
            suspended = (
                move for release_label in labels for move in _get_suspended_moves(ranch, release_label, key)
            )
            missing = _subtract_moves(moves, [*suspended, *ranch.timelines[key]])
            suspend_moves(ranch, labels[0], key, missing)
    return change._replace(deltas=deltas)


def _subtract_moves(moves: Timeline, others: Iterable[Move]) -> Timeline:
    names = {move.name for move in others}
    return tuple(move for move in moves if move.name not in names)


def _get_suspended_moves(ranch: RanchModel, label: str, key: str) -> Timeline:
    return ranch.changes[label].deltas.get(key, Delta((), ())).dropped


def _set_suspended_moves(ranch: RanchModel, label: str, key: str, moves: Timeline) -> None:
    release = ranch.changes[label]
    delta = release.deltas.get(key, Delta((), ()))._replace(dropped=moves)
    ranch.changes[label] = release._replace(deltas=release.deltas | {key: delta})
