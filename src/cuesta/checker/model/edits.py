"""Operations that add or drop moves. Each function modifies `ranch`."""

from collections.abc import Collection, Iterable
from math import ceil

from cuesta.checker.model import operations
from cuesta.checker.model.state import (
    NO_MOVE,
    Collar,
    Move,
    RanchModel,
    RefusalError,
    Timeline,
    UnspecifiedError,
)
from cuesta.checker.model.suspensions import drop_suspended_moves

_PAST_TOLERANCE_S = 300
_DEFAULT_TRANSIT_S = 3600


def save_edit(ranch: RanchModel, edit: operations.SaveEdit) -> None:
    move = ranch.create_move(edit.label, edit.shape, _resolve_time(ranch, edit.activate_at_s))
    move = move._replace(
        paddock_name=None if edit.is_unnamed else edit.shape,
        allows_handover=not edit.urgent and edit.handover is not False,
    )
    if edit.paddock_id:
        if edit.paddock_id not in ranch.paddock_shapes:
            raise RefusalError("not_found")
        move = move._replace(fence=(ranch.paddock_shapes[edit.paddock_id],), paddock_name=edit.paddock_id)
    if edit.herd_id:
        _insert_move(ranch, ranch.get_herd_key(edit.herd_id), move, edit.scheduled_moves)
        if edit.individual_fences == "replace":
            for dev_eui in ranch.list_members(edit.herd_id):
                ranch.timelines[ranch.collars[dev_eui].timeline_key] = ()
    for collar in list(map(ranch.get_collar, edit.dev_euis)):
        _insert_move(ranch, collar.timeline_key, _set_end(ranch, collar, move, edit), edit.scheduled_moves)


def _resolve_time(ranch: RanchModel, time_s: float | None) -> float:
    if time_s is not None and time_s < ranch.now_s - _PAST_TOLERANCE_S:
        raise RefusalError("activation_in_past")
    return ranch.now_s if time_s is None else max(time_s, ranch.now_s)


def _insert_move(ranch: RanchModel, key: str, move: Move, policy: operations.Policy) -> None:
    pending = ranch.list_pending_moves(key)
    apply_policy(
        ranch, key, [pending_move for pending_move in pending if pending_move.time_s > move.time_s], policy
    )
    ranch.drop_moves(key, [pending_move for pending_move in pending if pending_move.time_s == move.time_s])
    ranch.add_moves(key, [move])


def apply_policy(ranch: RanchModel, key: str, moves: list[Move], policy: operations.Policy) -> None:
    if moves and policy is None:
        raise RefusalError("scheduled_move_conflict")
    if policy == "cancel":
        ranch.drop_moves(key, moves)


def _set_end(ranch: RanchModel, collar: Collar, move: Move, edit: operations.SaveEdit) -> Move:
    if edit.until_s is not None:
        if edit.until_s <= move.time_s:
            raise RefusalError("invalid_request")
        return move._replace(until_s=edit.until_s)
    if not edit.scheduled_moves and any(
        future_move.time_s > move.time_s for future_move in ranch.list_future_moves(collar)
    ):
        raise RefusalError("scheduled_move_conflict")
    if edit.scheduled_moves != "keep":
        return move
    if other := ranch.get_individual_move(collar, move.time_s):
        return move._replace(until_s=other.until_s, ends_at_herd_move=other.ends_at_herd_move)
    herd_moves = ranch.list_pending_moves(collar.herd_key)
    return move._replace(ends_at_herd_move=any(herd_move.time_s > move.time_s for herd_move in herd_moves))


def save_transit(ranch: RanchModel, transit: operations.SaveTransit) -> None:
    key = ranch.get_herd_key(transit.herd_id)
    end_s = transit.activate_at_s
    pending = ranch.list_pending_moves(key)
    earlier_times_s = [move.time_s for move in pending if move.time_s < end_s]
    start_s = _resolve_time(ranch, transit.transit_start_at_s)
    if transit.transit_start_at_s is None and earlier_times_s:
        start_s = max(end_s - _DEFAULT_TRANSIT_S, ceil((earlier_times_s[-1] + end_s) / 2))
    if start_s >= end_s:
        raise RefusalError("invalid_request")
    later_moves = [move for move in pending if start_s < move.time_s != end_s]
    apply_policy(ranch, key, later_moves, transit.scheduled_moves)
    if any(start_s < move.time_s < end_s for move in ranch.timelines[key]):
        raise RefusalError("move_during_transit")
    ranch.drop_moves(key, [move for move in pending if move.time_s in (start_s, end_s)])
    origin = ranch.get_latest_move(key, start_s).fence
    if not origin:
        raise RefusalError("no_current_fence")
    if _get_paddock_name(transit.shape) in map(_get_paddock_name, origin):
        raise UnspecifiedError(f"the transit fence may equal the preceding fence {origin}")
    corridor = ranch.create_move(f"{transit.label}.0", None, start_s)
    corridor = corridor._replace(fence=(*origin, transit.shape), destination_s=end_s)
    ranch.add_moves(key, [corridor, ranch.create_move(f"{transit.label}.1", transit.shape, end_s)])


def _get_paddock_name(shape: str) -> str:
    return shape.removesuffix(operations.REDRAWN_SUFFIX)


def record_postponed_destinations(before: RanchModel, ranch: RanchModel, keys: Iterable[str]) -> None:
    """A due transit fence stays if its next move is no later than its destination was in `before`."""
    for key in before.timelines.keys() & keys:
        transit = before.get_current_move(key)
        if transit == ranch.get_current_move(key) and transit in _list_unused_transits(ranch, key):
            for old, new in zip(
                before.list_pending_moves(key)[:1], ranch.list_pending_moves(key), strict=False
            ):
                if old.fence == transit.fence[-1:] and new.time_s <= old.time_s:
                    ranch.postponed_destinations_s[transit.name] = old.time_s


def drop_unused_transits(ranch: RanchModel, keys: Iterable[str]) -> None:
    for key in keys:
        while unused := _list_unused_transits(ranch, key):
            ranch.drop_moves(key, unused[:1])


def _list_unused_transits(ranch: RanchModel, key: str) -> list[Move]:
    moves = (NO_MOVE, *ranch.timelines[key], NO_MOVE)
    unused = []
    for previous, move, following in zip(moves, moves[1:], moves[2:], strict=False):
        if move.destination_s is None:
            continue
        has_destination = following.fence == move.fence[-1:]
        if move.time_s > ranch.now_s:
            is_used = has_destination and previous.fence == move.fence[:-1]
        else:
            end_s = ranch.postponed_destinations_s.get(move.name, move.destination_s)
            is_used = has_destination or (following is not NO_MOVE and following.time_s <= end_s)
        if not is_used:
            unused.append(move)
    return unused


def replace_plan(ranch: RanchModel, plan: operations.ReplacePlan) -> None:
    key = ranch.get_herd_key(plan.herd_id)
    if len({time_s for time_s, _ in plan.moves if time_s > ranch.now_s}) < len(plan.moves):
        raise RefusalError("invalid_request")
    pending = {_get_plan_fields(move): move for move in ranch.list_pending_moves(key)}
    ranch.drop_moves(key, pending.values())
    drop_suspended_moves(ranch, key, key, lambda moves: (move for move in moves if move.time_s > ranch.now_s))
    for index, (time_s, shape) in enumerate(plan.moves):
        move = ranch.create_move(f"{plan.label}.{index}", shape, time_s)
        ranch.add_moves(key, [pending.get(_get_plan_fields(move), move)])


def _get_plan_fields(move: Move) -> tuple[object, ...]:
    """In this model, `allows_handover` is true exactly if `urgent` and `handover` have their defaults."""
    return move.time_s, move.fence, move.allows_handover, move.paddock_name


def cancel_edit(ranch: RanchModel, cancellation: operations.CancelEdit) -> None:
    def select_moves(moves: Timeline) -> list[Move]:
        pending = [move for move in moves if move.time_s > ranch.now_s]
        matches = [move for move in pending if move.name == cancellation.edit_name]
        parts = [
            pending_move
            for move in matches
            for pending_move in pending
            if pending_move.sequence == move.sequence
        ]
        return parts if any(part.destination_s is not None for part in parts) else matches

    herd_keys = {key: key for key in ranch.herd_keys.values()}
    herd_keys |= {collar.timeline_key: collar.herd_key for collar in ranch.collars.values()}
    is_pending = any(map(select_moves, ranch.timelines.values()))
    for key, herd_key in herd_keys.items():
        ranch.drop_moves(key, select_moves(ranch.timelines[key]))
        drop_suspended_moves(ranch, herd_key, key, select_moves)
    if not (is_pending or ranch.suspended_drops):
        raise RefusalError("not_pending")


def release_ranch(ranch: RanchModel, release: operations.ReleaseRanch) -> None:
    release_herds(ranch, release.label, ranch.herd_keys.values())


def release_named_herds(ranch: RanchModel, release: operations.ReleaseHerds) -> None:
    release_herds(ranch, release.label, list(map(ranch.get_herd_key, release.herd_ids)))


def release_herds(ranch: RanchModel, label: str, keys: Collection[str]) -> None:
    move = ranch.create_move(label, None, ranch.now_s)._replace(release_label=label)
    for key in keys:
        _insert_move(ranch, key, move, "cancel")
    ranch.timelines |= {
        collar.timeline_key: () for collar in ranch.collars.values() if collar.herd_key in keys
    }
