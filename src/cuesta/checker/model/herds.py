"""Operations on herds and collars. Each function modifies `ranch`."""

from collections.abc import Collection, Sequence

from cuesta.checker.model import operations, suspensions
from cuesta.checker.model.operations import CollarEntry, RegisterCollars
from cuesta.checker.model.state import Collar, Delta, RanchModel, RefusalError, Timeline, UnspecifiedError
from cuesta.checker.model.undo import copy_without_releases, revert_delta


def register_collars(ranch: RanchModel, registration: RegisterCollars) -> None:
    before, resumed = ranch.copy(), copy_without_releases(ranch)
    for herd_id in sorted({entry.herd_id for entry in registration.collars} - ranch.herd_keys.keys()):
        dev_euis = [entry.dev_eui for entry in registration.collars if entry.herd_id == herd_id]
        source_key = _select_source(before, dev_euis, registration.copy_plan_from)
        _add_herd(ranch, registration.label, herd_id, source_key)
    for entry in registration.collars:
        if entry.dev_eui in ranch.retired_dev_euis and not entry.animal_id:
            raise UnspecifiedError(f"retired collar {entry.dev_eui} may or may not keep its ear tag")
        key = f"{entry.dev_eui}:{registration.label}"
        collar = ranch.collars.get(entry.dev_eui) or Collar("", key, None)
        ranch.timelines.setdefault(collar.timeline_key, ())
        ranch.retired_dev_euis.discard(entry.dev_eui)
        if (herd_key := ranch.herd_keys[entry.herd_id]) != collar.herd_key:
            former = collar
            ranch.collars[entry.dev_eui] = collar = collar._replace(herd_key=herd_key, joined_s=ranch.now_s)
            if former.herd_key:
                _record_past_ends(ranch, resumed, former)
                _regroup_suspended_pens(ranch, former.herd_key, collar)
        ranch.collars[entry.dev_eui] = _identify_animal(ranch, collar, entry.animal_id, key)
    animal_ids = [collar.animal_id for collar in ranch.collars.values() if collar.animal_id]
    if len(set(animal_ids)) < len(animal_ids):
        raise RefusalError("ear_tag_in_use")
    if not registration.confirm_fence_removal and is_fence_removed(before, ranch, before.collars):
        raise RefusalError("fence_removal")


def _identify_animal(ranch: RanchModel, collar: Collar, animal_id: str | None, new_key: str) -> Collar:
    """An ear tag names its last animal. A first ear tag that is new to the ranch is the same animal's."""
    animal_key = collar.animal_key or new_key
    if animal_id and animal_id != collar.animal_id:
        animal_key = ranch.animal_keys.setdefault(animal_id, new_key if collar.animal_id else animal_key)
    fitted_s = collar.fitted_s if animal_key == collar.animal_key else ranch.now_s
    return collar._replace(animal_id=animal_id or collar.animal_id, animal_key=animal_key, fitted_s=fitted_s)


def _record_past_ends(ranch: RanchModel, resumed: RanchModel, collar: Collar) -> None:
    """A dropped move that has ended in the herd which `collar` leaves stays ended if an undo restores it."""
    key = collar.timeline_key

    def record_ends(moves: Timeline) -> Timeline:
        return tuple(
            move._replace(until_s=end_s, ends_at_herd_move=False)
            if (end_s := resumed.get_end_time(collar, move)) <= ranch.now_s
            else move
            for move in moves
        )

    for label, change in ranch.changes.items():
        deltas = change.deltas
        if delta := deltas.get(key):
            deltas = deltas | {key: Delta(delta.added, record_ends(delta.dropped))}
        drops = tuple(
            drop._replace(moves=record_ends(drop.moves)) if drop.timeline_key == key else drop
            for drop in change.suspended_drops
        )
        ranch.changes[label] = change._replace(deltas=deltas, suspended_drops=drops)


def _regroup_suspended_pens(ranch: RanchModel, former_herd_key: str, collar: Collar) -> None:
    """A suspended pen stays suspended in a released herd, resumes in a fenced one, and is otherwise lost."""
    key = collar.timeline_key
    old_labels = suspensions.list_active_releases(ranch, former_herd_key)
    new_labels = suspensions.list_active_releases(ranch, collar.herd_key)
    for label in set(new_labels).difference(old_labels):
        suspensions.take_suspended_moves(ranch, label, key)
    for label in (old_label for old_label in old_labels if old_label not in new_labels):
        moves = suspensions.take_suspended_moves(ranch, label, key)
        if new_labels:
            suspensions.suspend_moves(ranch, new_labels[0], key, moves)
        elif ranch.get_current_move(collar.herd_key).fence:
            revert_delta(ranch, key, Delta((), moves))


def rejoin_herd(ranch: RanchModel, rejoining: operations.RejoinHerd) -> None:
    resumed = copy_without_releases(ranch)
    collars = map(ranch.get_collar, rejoining.dev_euis)
    if not (penned := [collar for collar in collars if resumed.timelines[collar.timeline_key]]):
        raise RefusalError("not_penned")
    for collar in penned:
        ranch.timelines[collar.timeline_key] = ()
        suspensions.drop_suspended_moves(ranch, collar.herd_key, collar.timeline_key, tuple)


def is_fence_removed(before: RanchModel, after: RanchModel, dev_euis: Collection[str]) -> bool:
    """Return whether a collar loses the fence that is due now, or the one that a release has suspended."""
    return any(
        first.get_due_fence(dev_eui) and not second.get_due_fence(dev_eui)
        for first, second in [(before, after), (copy_without_releases(before), copy_without_releases(after))]
        for dev_eui in dev_euis
    )


def _select_source(ranch: RanchModel, dev_euis: Sequence[str], copy_plan_from: str | None) -> str | None:
    """Return the key of the timeline that a new herd of `dev_euis` copies."""
    if copy_plan_from:
        return ranch.get_herd_key(copy_plan_from)
    keys = sorted({ranch.collars[dev_eui].herd_key for dev_eui in dev_euis if dev_eui in ranch.collars})
    if len(keys) > 1:
        current_moves = list(map(ranch.get_current_move, keys))
        plans = {tuple((move.time_s, move.fence) for move in ranch.list_pending_moves(key)) for key in keys}
        fences = {move.fence for move in current_moves}
        if len(plans) > 1 or len(fences) > 1 or any(move.release_label for move in current_moves):
            raise RefusalError("plans_differ")
        names = {tuple(move.paddock_name for move in ranch.list_live_moves(key)) for key in keys}
        if len(names) > 1:
            raise UnspecifiedError(f"timelines {keys} have equal fences, so any of them may be copied")
    return keys[0] if keys else None


def _add_herd(ranch: RanchModel, label: str, herd_id: str, source_key: str | None) -> None:
    key = ranch.herd_keys[herd_id] = f"{herd_id}:{label}"
    ranch.herd_names.add((herd_id, key))

    def copy_moves(moves: Timeline) -> Timeline:
        return tuple(move._replace(name=f"{key}/{move.name}") for move in moves)

    ranch.timelines[key] = copy_moves(ranch.timelines[source_key]) if source_key else ()
    if author := ranch.reassigning_authors.get(source_key or ""):
        ranch.reassigning_authors[key] = author
    for move in ranch.timelines[key]:
        if author := ranch.reassigning_authors.get(move.name.removeprefix(f"{key}/")):
            ranch.reassigning_authors[move.name] = author
        if time_s := ranch.postponed_destinations_s.get(move.name.removeprefix(f"{key}/")):
            ranch.postponed_destinations_s[move.name] = time_s
    # A release, and the undo of one, also concern the herds that are split later.
    release_labels = {move.release_label for move in ranch.timelines[key]}
    for change_label, change in ranch.changes.items():
        delta = change.deltas.get(source_key or "", Delta((), ()))
        if change_label in release_labels or any(move.release_label for move in delta.dropped):
            deltas = change.deltas | {key: Delta(*map(copy_moves, delta))}
            ranch.changes[change_label] = change._replace(deltas=deltas)


def _move_collars(ranch: RanchModel, herd_id: str, dev_euis: Sequence[str], confirms_removal: bool) -> None:
    entries = tuple(
        CollarEntry(dev_eui, herd_id, ranch.get_collar(dev_eui).animal_id) for dev_eui in dev_euis
    )
    if herd_id not in ranch.herd_keys:
        raise UnspecifiedError(f"herd {herd_id} does not exist")
    register_collars(ranch, RegisterCollars("", entries, confirm_fence_removal=confirms_removal))


def create_herd(ranch: RanchModel, creation: operations.CreateHerd) -> None:
    if creation.id in ranch.herd_keys:
        raise RefusalError("herd_exists")
    source_key = _select_source(ranch, creation.dev_euis, creation.copy_plan_from)
    _add_herd(ranch, creation.label, creation.id, source_key)
    _move_collars(ranch, creation.id, creation.dev_euis, creation.confirm_fence_removal)


def join_herd(ranch: RanchModel, joining: operations.JoinHerd) -> None:
    _move_collars(ranch, joining.herd_id, joining.dev_euis, joining.confirm_fence_removal)


def merge_herds(ranch: RanchModel, merge: operations.MergeHerds) -> None:
    if merge.herd_id in merge.herd_ids:
        raise UnspecifiedError(f"herd {merge.herd_id} is merged into itself")
    for herd_id in merge.herd_ids:
        _move_collars(ranch, merge.herd_id, ranch.list_members(herd_id), merge.confirm_fence_removal)
        delete_herd(ranch, operations.DeleteHerd(merge.label, herd_id))


def rename_herd(ranch: RanchModel, renaming: operations.RenameHerd) -> None:
    if renaming.id == renaming.herd_id:
        raise UnspecifiedError(f"herd {renaming.id} keeps its id")
    if renaming.id in ranch.herd_keys:
        raise RefusalError("herd_exists")
    ranch.herd_keys[renaming.id] = ranch.get_herd_key(renaming.herd_id)
    ranch.herd_names.add((renaming.id, ranch.herd_keys.pop(renaming.herd_id)))


def delete_herd(ranch: RanchModel, deletion: operations.DeleteHerd) -> None:
    if ranch.list_members(deletion.herd_id):
        raise RefusalError("herd_not_empty")
    del ranch.timelines[ranch.herd_keys.pop(deletion.herd_id)]


def replace_collar(ranch: RanchModel, replacement: operations.ReplaceCollar) -> None:
    collar = ranch.get_collar(replacement.old_dev_eui)
    dev_eui = replacement.dev_eui
    if dev_eui in ranch.collars:
        if (
            dev_eui == replacement.old_dev_eui
            or ranch.collars[dev_eui].animal_id
            or ranch.get_due_fence(dev_eui)
            or copy_without_releases(ranch).get_due_fence(dev_eui)
        ):
            raise RefusalError("collar_in_use")
        del ranch.timelines[ranch.collars[dev_eui].timeline_key]
    ranch.collars[dev_eui] = collar._replace(fitted_s=ranch.now_s)
    if not collar.animal_id:
        ranch.untagged_replacements_s[dev_eui, collar.animal_key] = ranch.now_s
    del ranch.collars[replacement.old_dev_eui]
    ranch.retired_dev_euis = ranch.retired_dev_euis - {dev_eui} | {replacement.old_dev_eui}


def retire_collar(ranch: RanchModel, retirement: operations.RetireCollar) -> None:
    del ranch.timelines[ranch.get_collar(retirement.old_dev_eui).timeline_key]
    del ranch.collars[retirement.old_dev_eui]
    ranch.retired_dev_euis.add(retirement.old_dev_eui)
