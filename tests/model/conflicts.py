"""Predicts when the manual permits 409 `plan_changed`, `stale_version` and `unknown_version`."""

from cuesta.checker.containment.announcements import list_plan
from cuesta.checker.model.undo import copy_without_releases
from tests.model.world import list_unmoved_collars

SILENCE_S = 1800  # Also the time for which a restore awaits reports.


def _summarize_herds(model):
    resumed = copy_without_releases(model)
    summaries = {}
    for herd_id, herd_key in model.herd_keys.items():
        names = sorted(model.list_members(herd_id))
        keys = [herd_key, *(model.collars[name].timeline_key for name in names)]
        moves = [each.list_live_moves(key) for key in keys for each in (model, resumed)]
        summaries[herd_key] = herd_id, names, moves
    return summaries


def list_changed_herds(before, after):
    """Return the keys of the herds whose id, collars, or due, pending or suspended moves differ."""
    old, new = _summarize_herds(before), _summarize_herds(after)
    return {key for key in old.keys() | new.keys() if old.get(key) != new.get(key)}


def is_restore_recent(world):
    return world.now_s - world.backend_lag_s <= world.restored_s + SILENCE_S


def may_be_silent(world, name):
    """An uplink need not count if its timestamp is old, or if it is unwritten. Steps skip hours at once."""
    device = world.devices[name]
    return all(
        uplink.sent_s + min(uplink.clock_error_s, 0) <= world.now_s - SILENCE_S
        for uplink, deadline in zip(device.delivered_uplinks, device.write_deadlines, strict=False)
        if deadline < world.step_started_at and uplink.is_contact
    )


def _may_block_operations(world, ranch, name):
    collar = ranch.collars.get(name)
    if collar and collar["confirmed_version"] > world.version_floor:
        return False
    # Only for a collar with a due version does `has_due_fence` show that it has reported since the restore.
    if is_restore_recent(world) and not (collar and collar["has_due_fence"] and collar["due_version"]):
        return True
    device = world.devices[name]
    has_lost_version = device.has_foreign_versions or any(
        version > world.backup_versions[name] or (name, version) in world.lost_versions
        for uplink in device.delivered_uplinks
        for version in (uplink.report.confirmed_version, uplink.report.stored_version)
    )
    return has_lost_version and world.now_s - world.backend_lag_s <= device.last_webhook_s + SILENCE_S


def _list_replanned_copy_holders(before, after):
    """List the collars whose due moves in the two models are copies of one move, but whose plans differ."""

    def list_original_names(model, name):
        return [move.name.rpartition("/")[2] for move in list_plan(model, name)]

    names = []
    for name in before.collars.keys() & after.collars.keys():
        old_plan, new_plan = (list_original_names(each, name) for each in (before, after))
        if old_plan[0] == new_plan[0] and old_plan != new_plan:
            names.append(name)
    return names


def may_restore_fence(world, ranch, before, after):
    """Return whether the operation can silently send the backup's fence to a collar with a later one."""
    herd_keys = list_changed_herds(before, after)
    return world.version_floor >= 0 and any(
        before.collars[name].herd_key in herd_keys
        and before.get_due_move(before.collars[name], before.now_s).sequence < ranch.restored_change_count
        and _may_block_operations(world, ranch, name)
        for name in [*list_unmoved_collars(before, after), *_list_replanned_copy_holders(before, after)]
    )
