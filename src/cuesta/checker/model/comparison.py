"""Compares the API's answers with the model."""

from collections.abc import Iterable, Mapping

from cuesta.checker.model.answers import ChangeSet, Geometry, HerdAnswer, ListedMove
from cuesta.checker.model.operations import Operation
from cuesta.checker.model.state import Fence, Move, RanchModel, RefusalError, pair_plans
from cuesta.checker.model.transitions import apply_operation
from cuesta.checker.polygons import compute_fingerprint, is_covered

Shapes = Mapping[str, Geometry]

_UNDO_DEPTH = 10


class MismatchError(Exception):
    """The backend's answer differs from the model's. `subject` names the kind of difference."""

    def __init__(self, subject: str, detail: str) -> None:
        super().__init__(subject, detail)
        self.subject = subject

    def __str__(self) -> str:
        return ": ".join(self.args)


def require_equal(subject: str, owner: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise MismatchError(subject, f"{owner} has {actual}, expected {expected}")


def is_fence(geometry: Geometry, fence: Fence, shapes: Shapes) -> bool:
    """A transit fence can be any polygon that covers its shapes."""
    if geometry is None or not fence:
        return geometry is None and not fence
    if len(fence) == 1:
        expected = shapes[fence[0]]
        return geometry == expected or compute_fingerprint(geometry) == compute_fingerprint(expected)
    return all(is_covered(shapes[name], geometry) for name in fence)


def require_fence(subject: str, owner: str, geometry: Geometry, expected: Fence, shapes: Shapes) -> None:
    if not is_fence(geometry, expected, shapes):
        names = [name for name in shapes if is_fence(geometry, (name,), shapes)] or ["another fence"]
        actual = names[0] if geometry else "no fence"
        raise MismatchError(subject, f"{owner} has {actual}, expected {'+'.join(expected) or 'no fence'}")


def summarize_moves(moves: Iterable[Move]) -> list[ListedMove]:
    return [ListedMove(move.time_s, bool(move.fence), move.paddock_name) for move in moves]


def check_outcome(
    before: RanchModel, operation: Operation, refusal: str | None, author: str = "", is_reviewed: bool = False
) -> RanchModel:
    """Return the ranch after `operation`. The manual does not order refusals, so their codes may differ."""
    name = type(operation).__name__
    try:
        after = apply_operation(before, operation, author, is_reviewed)
    except RefusalError as error:
        if refusal is None:
            raise MismatchError(f"{name} was saved", f"expected the refusal {error}") from None
        return before
    may_lack_history = refusal == "history_unavailable" and before.max_move_count > _UNDO_DEPTH
    if refusal not in (None, "no_transit_fence") and not may_lack_history:
        raise MismatchError(f"{name} was refused with {refusal}", "expected it to be saved")
    return before if refusal else after


def check_change_set(before: RanchModel, after: RanchModel, changes: ChangeSet, shapes: Shapes) -> None:
    groups = {dev_eui: group for group in changes.fences for dev_eui in group.dev_euis}
    for dev_eui, collar in after.collars.items():
        old_fence, new_fence = before.get_due_fence(dev_eui), after.get_due_fence(dev_eui)
        if group := groups.get(dev_eui):
            require_fence("changes.fences.after", dev_eui, group.after, new_fence, shapes)
            if dev_eui in before.collars:
                require_fence("changes.fences.before", dev_eui, group.before, old_fence, shapes)
        elif old_fence != new_fence:
            raise MismatchError("changes.fences", f"omits {dev_eui}, from {old_fence} to {new_fence}")
        if dev_eui in changes.penned_dev_euis and not after.get_individual_move(collar, after.now_s):
            raise MismatchError("changes.penned_dev_euis", f"{dev_eui} has no individual fence")
    _check_lost_moves("changes.dropped_moves", before, after, set(changes.dropped_moves))
    _check_lost_moves("changes.added_moves", after, before, set(changes.added_moves))


def _check_lost_moves(subject: str, first: RanchModel, second: RanchModel, listed: set[ListedMove]) -> None:
    """A move need not be listed if an equal one replaces it, or if its herd or collar is not in `second`."""
    required: set[ListedMove] = set()
    allowed: set[ListedMove] = set()
    for moves, other_moves in pair_plans(first, second):
        allowed.update(summarize_moves(set(moves).difference(other_moves or ())))
        if other_moves is not None:
            kept = {(move.time_s, move.fence) for move in other_moves}
            required.update(summarize_moves(move for move in moves if (move.time_s, move.fence) not in kept))
    if required - listed:
        raise MismatchError(f"{subject} omits moves", str(required - listed))
    if listed - allowed:
        raise MismatchError(f"{subject} has extra moves", str(listed - allowed))


def check_herds(ranch: RanchModel, herds: Mapping[str, HerdAnswer], shapes: Shapes) -> None:
    require_equal("herd ids", "the ranch", sorted(herds), sorted(ranch.herd_keys))
    for herd_id, key in ranch.herd_keys.items():
        herd = herds[herd_id]
        move = ranch.get_current_move(key)
        require_equal("collar_count", herd_id, herd.collar_count, len(ranch.list_members(herd_id)))
        require_fence("herd's due fence", herd_id, herd.geometry, move.fence, shapes)
        require_equal("herd's moves", herd_id, herd.moves, summarize_moves(ranch.list_pending_moves(key)))
        require_equal("is_released", herd_id, herd.is_released, bool(move.release_label))
