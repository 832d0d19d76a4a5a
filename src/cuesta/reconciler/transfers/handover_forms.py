"""Chooses the form in which a collar receives a move: with its set of predecessors, with one, or with none.

Every form follows from the saved version, so any node can verify the receipt of a form that another one sent.
"""

from collections.abc import Iterator, Sequence

from cuesta.domain.schedules import is_due
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT
from cuesta.protocol.records import CollarRecord
from cuesta.protocol.report import TransferState
from cuesta.reconciler.collars.state import CollarState


def choose_form(collar: CollarState, move: Assignment, preceding_moves: Sequence[Assignment]) -> Assignment:
    """Return the form of a `move` that the collar activates after `preceding_moves`."""
    if not (move.predecessors and collar.capabilities.handover):
        return move.remove_handover()
    is_stored = bool(preceding_moves) or not is_due(move.activate_at, collar.plan_time)
    origins = _iterate_origins(collar, move, preceding_moves)
    if collar.capabilities.corrections:
        fence = next(origins) if is_stored else None
        return move.name_predecessor(fence.fingerprint) if fence and _is_joined(fence, move) else move
    for fence in origins:
        if fence and _is_joined(fence, move):
            return move.name_predecessor(fence.fingerprint)
    active_version = collar.active_version
    is_unknown = active_version and collar.find_fence(active_version) is None
    may_change = is_stored or collar.newest_version > active_version
    # Naming a fence that the collar certainly lacks would only risk a further fragment.
    is_uncertain = is_unknown or may_change or _may_have_open_fences(collar)
    return move.name_predecessor(move.predecessors[0] if is_uncertain else None)


def depends_on_active_version(collar: CollarState, move: Assignment) -> bool:
    """Return whether the collar accepts only one of several predecessors of the due `move`."""
    capabilities = collar.capabilities
    return (
        len(move.predecessors) > 1
        and capabilities.handover
        and not capabilities.corrections
        and is_due(move.activate_at, collar.plan_time)
    )


def needs_active_version(collar: CollarState, move: Assignment) -> bool:
    """Return whether the form of `move` depends on the active version, which a small report has omitted."""
    return (
        collar.reports_without_active > 0
        and collar.progress.state is not TransferState.RECEIVING  # A transfer fills the report until it ends.
        and depends_on_active_version(collar, move)
    )


def find_missed_step(collar: CollarState, due: Assignment) -> Assignment | None:
    """Return the earlier step of its plan that the collar needs first, to get a handover into `due`.

    A scheduled move can become due before the steps that lead to it have arrived. Delivering those gives the
    animal the open route that any straggler has. An edit that applies at once warns of such collars instead.
    """
    if collar.has_lost_storage():
        return None  # It has no fence to hand over from, and may ignore every version before the reissue.
    due = _find_restated_move(collar, due)
    if not (due.activate_at and due.predecessors and collar.capabilities.handover):
        return None
    # `due` replaces the stored moves with a later time, so their fences are no origin.
    preceding_versions = [
        target.version
        for target in _list_unconfirmed(collar)
        if target.version <= collar.newest_version and (target.activate_at or 0) < due.activate_at
    ]
    fence = collar.find_fence(max([collar.active_version, *preceding_versions]))
    if not fence or fence == due.fence or fence.fingerprint in due.predecessors:
        return None
    position = collar.observation.position
    if position and collar.observation.position_at == collar.last_seen_at and due.fence.contains(position):
        return None
    transfer = collar.progress.transfer
    if collar.progress.bitmap and transfer and transfer.version >= due.version:
        return None  # The collar has a part of `due`, and ignores the fragments of lower versions.
    missed = [
        target for target in _list_unconfirmed(collar) if collar.newest_version < target.version < due.version
    ]
    route = [due]
    for step in reversed(missed):
        following = route[-1]
        if (step.activate_at or 0) >= (following.activate_at or 0):
            continue  # `following` has replaced this version.
        is_joined = step.fence == following.fence or step.fence.fingerprint in following.predecessors
        if not is_joined or len(route) == MAX_OPEN_FENCE_COUNT:
            return None
        if fence.fingerprint in step.predecessors:
            return step
        route.append(step)
    return None


def _find_restated_move(collar: CollarState, due: Assignment) -> Assignment:
    """Return the scheduled move that `due` assigns again, as after a cancellation, or else `due` itself."""
    if due.activate_at or not (due.predecessors and collar.record.superseded):
        return due
    for each in reversed(_list_unconfirmed(collar)):
        if each.version < due.version and is_due(each.activate_at, due.assigned_at):
            if each.fence != due.fence:
                break
            if each.activate_at:
                return each
    return due


def _list_unconfirmed(collar: CollarState) -> list[Assignment]:
    return sorted((*collar.record.superseded, *collar.record.assignments), key=lambda each: each.version)


def _is_joined(fence: Fence, move: Assignment) -> bool:
    return fence.fingerprint in move.predecessors


def _may_have_open_fences(collar: CollarState) -> bool:
    return not collar.status or bool(collar.status.handover) or collar.is_status_outdated


def _list_accepted_predecessor(record: CollarRecord, fence: Fence | None) -> list[Fence]:
    """List the predecessor in the receipt of `fence`. It is open if any fence from before `fence` is."""
    fingerprint = next(
        (origin for confirmed_fence, origin in record.confirmed_predecessors if confirmed_fence == fence),
        None,
    )
    return [held_fence for held_fence in record.held_fences if held_fence.fingerprint == fingerprint]


def _iterate_origins(
    collar: CollarState, move: Assignment, preceding_moves: Sequence[Assignment]
) -> Iterator[Fence | None]:
    """Yield the fences that can be active or open when `move` activates, the most probable first.

    Open fences close together, so the latest one is open whenever an earlier one is. A move list implies the
    first without naming it. If that assumption is wrong, the checksum fails, and the collar keeps its fences.
    """
    record, active_version = collar.record, collar.active_version
    yield from (target.fence for target in reversed(preceding_moves))
    yield collar.find_fence(active_version)
    unconfirmed = _list_unconfirmed(collar)
    inactive = [target for target in unconfirmed if target.version > active_version]
    if _may_have_open_fences(collar):
        passed = [target.fence for target in reversed(unconfirmed) if target.version < active_version]
        inactive_fences = {*record.unactivated_fences, *(target.fence for target in inactive)}
        former = [fence for fence in passed if fence in record.held_fences]
        former += filter(None, [record.confirmed_fence, *passed])
        former += _list_accepted_predecessor(record, record.confirmed_fence)
        # A fence with a receipt can also be that of a stored move which has never been active.
        for fence in sorted(record.held_fences, key=inactive_fences.__contains__):
            former += [fence, *_list_accepted_predecessor(record, fence)]
        position = collar.observation.position
        # A small report has no position, so the latest one can be from a fence that has closed since.
        if position and (collar.observation.position_at or 0) >= record.confirmed_at:
            yield from (fence for fence in former if _is_joined(fence, move) and fence.contains(position))
        yield from former
    # A stored move or a fragment in flight can still change the active fence before `move` is complete.
    yield from (target.fence for target in inactive if target.version < move.version)
