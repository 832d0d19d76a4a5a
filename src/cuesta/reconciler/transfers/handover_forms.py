"""Chooses the form in which a collar receives a move: with its set of predecessors, with one, or with none.

Every form follows from the saved version, so any node can verify the receipt of a form that another one sent.
"""

from cuesta.domain.schedules import is_due
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT
from cuesta.protocol.report import TransferState
from cuesta.reconciler.collars.state import CollarState


def choose_due_form(collar: CollarState, move: Assignment) -> Assignment:
    """Return the form of a `move` that the collar activates as soon as it arrives."""
    if not (move.predecessors and collar.capabilities.handover):
        return move.remove_handover()
    if collar.capabilities.corrections:
        return move
    return move.name_predecessor(_choose_predecessor(collar, move))


def needs_active_version(collar: CollarState, move: Assignment) -> bool:
    """Return whether the form of `move` depends on the active version, which a small report has omitted."""
    capabilities = collar.capabilities
    return (
        collar.reports_without_active > 0
        and collar.progress.state is not TransferState.RECEIVING  # A transfer fills the report until it ends.
        and len(move.predecessors) > 1
        and capabilities.handover
        and not capabilities.corrections
        and is_due(move.activate_at, collar.plan_time)
    )


def choose_stored_form(collar: CollarState, move: Assignment, preceding_fence: Fence | None) -> Assignment:
    """Return the form of a `move` that the collar stores, and activates after `preceding_fence`."""
    if not (move.predecessors and collar.capabilities.handover):
        return move.remove_handover()
    if preceding_fence and preceding_fence.fingerprint in move.predecessors:
        return move.name_predecessor(preceding_fence.fingerprint)
    # Any other predecessor can still be open for a straggler.
    return move if collar.capabilities.corrections else move.name_predecessor(move.predecessors[0])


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
        each.version
        for each in _list_unconfirmed(collar)
        if each.version <= collar.newest_version and (each.activate_at or 0) < due.activate_at
    ]
    fence = collar.find_fence(max([collar.active_version, *preceding_versions]))
    position = collar.observation.position
    if not fence or fence == due.fence or fence.fingerprint in due.predecessors:
        return None
    if position and due.fence.contains(position):
        return None
    missed = [
        each for each in _list_unconfirmed(collar) if collar.newest_version < each.version < due.version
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


def _list_former_fences(collar: CollarState, active_version: int) -> list[Fence]:
    """Return the fences that can be open on the collar, the most probable first.

    A fence with a receipt can also be that of a stored move which has never been active, so those come last.
    """
    record = collar.record
    unconfirmed = _list_unconfirmed(collar)
    passed = [each.fence for each in reversed(unconfirmed) if each.version < active_version]
    inactive = {each.fence for each in unconfirmed if each.version > active_version}
    fences = [fence for fence in passed if fence in record.held_fences]
    if record.confirmed_fence:
        fences.append(record.confirmed_fence)
    return fences + passed + sorted(record.held_fences, key=lambda fence: fence in inactive)


def _choose_predecessor(collar: CollarState, move: Assignment) -> int | None:
    """Return the fingerprint that gives a collar without the `corrections` capability its handover.

    The active fence is the best choice, because it stays listed wherever the animal walks. A move list
    implies it without naming it. If an earlier fragment has changed it meanwhile, the checksum fails, and the
    collar keeps its fences until the transfer is repeated.
    """
    active_version = collar.active_version
    active_fence = collar.find_fence(active_version)
    if active_fence and active_fence.fingerprint in move.predecessors:
        return active_fence.fingerprint
    unconfirmed = _list_unconfirmed(collar)
    if is_open := bool(collar.status and (collar.status.handover or collar.is_status_outdated)):
        former_fences = _list_former_fences(collar, active_version)
        fences = [each for each in former_fences if each.fingerprint in move.predecessors]
        if fences:
            position = collar.observation.position
            return next(
                (each for each in fences if position and each.contains(position)), fences[0]
            ).fingerprint
    # A stored move or a fragment in flight can still change the active fence before `move` is complete.
    for each in unconfirmed:
        if active_version < each.version < move.version and each.fence.fingerprint in move.predecessors:
            return each.fence.fingerprint
    is_unknown = not collar.status or (active_version and active_fence is None)
    is_uncertain = is_unknown or is_open or collar.newest_version > active_version
    # Naming a fence that the collar lacks would only risk a further fragment.
    return move.predecessors[0] if is_uncertain else None
