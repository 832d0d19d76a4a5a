"""Compares what the API says about the moves that a release has suspended with the model."""

from cuesta.checker.model import operations
from cuesta.checker.model.comparison import MismatchError, require_equal
from cuesta.checker.model.undo import copy_without_releases


def _list_suspended_moves(model, resumed, key):
    names = {move.name for move in model.timelines[key]}
    return [move for move in resumed.list_live_moves(key) if move.name not in names]


def check_suspended_moves(ranch):
    model, resumed = ranch.model, copy_without_releases(ranch.model)
    for herd_id, key in model.herd_keys.items():
        moves = [move for move in _list_suspended_moves(model, resumed, key) if move.time_s > model.now_s]
        for name in model.list_members(herd_id):
            moves += _list_suspended_moves(model, resumed, model.collars[name].timeline_key)
        times = [move["activate_at"] for move in ranch.herds[herd_id]["suspended_moves"]]
        require_equal(
            "times of suspended_moves",
            f"{herd_id}, whose suspended moves are {moves},",
            {text and ranch.translator.parse_time(text) for text in times},
            {move.time_s if move.time_s > model.now_s else None for move in moves},
        )


def check_lost_pens(before, after, operation, warnings):
    """An operation warns if a suspended pen will not resume, unless it replaces the pen or is an undo."""
    if isinstance(operation, operations.Undo) or (
        isinstance(operation, operations.SaveEdit) and operation.dev_euis
    ):
        return
    resumed_before, resumed_after = map(copy_without_releases, (before, after))
    for name, collar in before.collars.items():
        kept_names = {move.name for move in resumed_after.timelines.get(collar.timeline_key, ())}
        moves = _list_suspended_moves(before, resumed_before, collar.timeline_key)
        if any(move.name not in kept_names for move in moves) and not any(
            warning.code == "drops_suspended_moves" and name in (warning.dev_euis or [name])
            for warning in warnings
        ):
            raise MismatchError("suspended pen is lost without a warning", f"{name} had {moves}")
