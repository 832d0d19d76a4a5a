"""Compares what the API shows and what the collars enforce with the model."""

from collections import Counter
from math import inf

from cuesta.checker.model.comparison import MismatchError, check_herds, require_equal, require_fence
from cuesta.simulator.operations.translation import get_geometry
from tests.model.conflicts import is_restore_recent, list_changed_herds, may_be_silent
from tests.model.stored_moves import check_stored_moves
from tests.model.suspensions import check_suspended_moves
from tests.model.world import SHAPES

VERSION_FIELDS = ("desired_version", "due_version", "confirmed_version", "stored_version")
_ATTENTION_FLAGS = {"unknown_version", "key_mismatch", "malformed_report"}
_LINK_FLAGS = {"never_heard", "silent", "not_receiving"}


def _has_only_due_fence(collar):
    return (
        collar["has_due_fence"]
        and collar["confirmed_version"] == collar["due_version"]
        and collar["handover"] not in ("open", "straggling")
    )


async def check_ranch(world, ranch):
    model, previous_collars = ranch.model, ranch.collars
    may_be_outdated = world.has_unwritten_contacts
    herds = (await world.require_success(ranch, "GET", "/herds"))["items"]
    collars = (await world.require_success(ranch, "GET", "/collars"))["items"]
    ranch.collars = {collar["dev_eui"]: collar for collar in collars}
    ranch.herds = {herd["id"]: herd for herd in herds}
    ranch.checked_change_count = len(model.changes)
    changed_herd_keys, ranch.checked_model = list_changed_herds(ranch.checked_model, model), model
    check_herds(model, ranch.translator.parse_herds(herds), SHAPES)
    check_suspended_moves(ranch)
    ranch.translator.record_copied_ids(model, herds)
    require_equal("active collars", "the ranch", sorted(ranch.collars), sorted(model.collars))
    model.delivered_moves = frozenset(
        (key, model.get_current_move(key).name)
        for herd_id, key in model.herd_keys.items()
        if all(_has_only_due_fence(ranch.collars[name]) for name in model.list_members(herd_id))
    )
    for name, collar in ranch.collars.items():
        if collar["last_contact_at"]:
            ranch.judge.record_contact(name)
        _check_lost_version(world, ranch, name, previous_collars.get(name), changed_herd_keys)
        _check_unchosen_versions(world, ranch, name)
        await _check_plan(world, ranch, name)
        _check_collar(world, model, name, collar)
        for field in VERSION_FIELDS:
            if collar[field] < previous_collars.get(name, collar)[field]:
                raise MismatchError(f"{field} fell", f"{collar}, after {previous_collars[name]}")
    for name in model.retired_dev_euis:
        _check_enforcement(world, name)
    for herd in herds:
        try:
            _check_readiness(ranch, herd)
            _check_progress(world, ranch, herd)
        except MismatchError:
            if not may_be_outdated:
                raise
            await _recheck_herd(world, ranch, herd["id"])


def _check_lost_version(world, ranch, name, previous, changed_herd_keys):
    """A collar keeps a version that a restore has lost, until another move is due or it needs a repair."""
    model = ranch.model
    collar = ranch.collars[name]
    move = model.get_due_move(model.collars[name], model.now_s)
    if move.sequence >= ranch.restored_change_count and world.has_restored_fence(collar):
        raise MismatchError("version from before a restore", f"move {move.name} of {collar}")
    if not previous or "unknown_version" not in previous["flags"] or not world.has_restored_fence(previous):
        return
    if name in world.announced_names or (name in world.warned_names and collar["is_penned"]):
        return
    [previous_move, *later_moves], _ = ranch.checked_plans[name]
    is_unchanged = move == previous_move and all(each.time_s > model.now_s for each in later_moves)
    if is_unchanged and world.devices[name].faults.isdisjoint({"storage_lost", "wrong_clock"}):
        # Only an operation on its herd can assign the due fence again, once the collar has stopped blocking.
        is_unblocked = may_be_silent(world, name) and not is_restore_recent(world)
        if not (is_unblocked and model.collars[name].herd_key in changed_herd_keys):
            require_equal("due_version after a restore", name, collar["due_version"], previous["due_version"])
        elif collar["due_version"] != previous["due_version"]:
            world.withheld_versions.add((name, collar["due_version"]))


def _check_unchosen_versions(world, ranch, name):
    """The firmware that holds a lost version gets no later one, unless a farmer was told."""
    model, device = ranch.model, world.devices[name]
    collar = model.collars[name]
    if (
        name in world.announced_names
        or (name in world.warned_names and ranch.collars[name]["is_penned"])
        or model.get_due_move(collar, model.now_s).sequence >= ranch.restored_change_count
    ):
        world.ahead_names.discard(name)
        world.entered_names.discard(name)
    if (
        name in world.released_names
        and device.geometry is None
        and max(device.list_versions()) > world.version_floor
    ):
        world.ahead_names.discard(name)
    if any(move.sequence >= ranch.restored_change_count for move in model.list_future_moves(collar)):
        world.replanned_names.add(name)
    is_untold = name in world.ahead_names - world.warned_names - world.replanned_names
    if name in world.ahead_names and (name, device.list_versions()[0]) in world.withheld_versions:
        # A move that a farmer scheduled after the restore can already have replaced the lost version.
        is_untold |= all(version <= world.version_floor for _, version in device.enforcements[:-1])
    if (
        is_untold
        and "storage_lost" not in device.faults
        and max(device.list_versions()) > world.version_floor
    ):
        raise MismatchError("lost version was replaced", f"{name} holds {device.list_versions()}")


def _check_progress(world, ranch, herd):
    model = ranch.model
    names = model.list_members(herd["id"])
    require_equal(
        "penned_count",
        herd["id"],
        herd["penned_count"],
        sum(ranch.collars[name]["is_penned"] for name in names),
    )
    for name in names if herd["stored_until"] else ():
        if not (
            world.devices[name].has_undetected_fault
            or model.list_live_moves(model.collars[name].timeline_key)
        ):
            check_stored_moves(world, model, name, ranch.translator.parse_time(herd["stored_until"]))


async def _check_plan(world, ranch, name):
    model = ranch.model
    collar = model.collars[name]
    expected = [model.get_due_move(collar, model.now_s), *model.list_future_moves(collar)]
    inputs = expected, ranch.collars[name]["desired_version"]
    if ranch.checked_plans.get(name) == inputs:
        return
    is_shared = inputs in ranch.checked_plans.values()  # Collars with one plan and version need one request.
    ranch.checked_plans[name] = inputs
    if is_shared:
        return
    plan = await world.require_success(ranch, "GET", f"/collars/{name}/plan")
    times_s = [ranch.translator.parse_time(move["starts_at"]) for move in plan["moves"]]
    require_equal("collar's move times", name, times_s, [move.time_s for move in expected[1:]])
    for actual, move in zip([plan["current"], *plan["moves"]], expected, strict=True):
        require_fence("collar's plan", name, get_geometry(actual and actual["edit"]), move.fence, SHAPES)


def _check_enforcement(world, name):
    device = world.devices[name]
    time_s = inf if "wrong_clock" in device.faults else world.now_s
    if device.firmware.flash.active.version:
        world.assignments.check_enforcement(name, device.geometry, time_s, SHAPES)


def _check_collar(world, model, name, collar):
    expected = model.collars[name]
    device = world.devices[name]
    require_equal("herd_id", name, collar["herd_id"], model.get_herd_id(expected))
    require_equal("animal_id", name, collar["animal_id"], expected.animal_id)
    world.find_ranch(name).check_key(expected.animal_key, collar["animal_key"])
    require_equal(
        "is_penned", name, collar["is_penned"], bool(model.get_individual_move(expected, model.now_s))
    )
    for flag in set(collar["flags"]) - _LINK_FLAGS - device.faults:
        raise MismatchError(f"flag {flag} without a cause", str(collar))
    _check_enforcement(world, name)
    if collar["confirmed_version"] not in device.geometries:
        raise MismatchError("confirmed_version was never enforced", str(collar))
    if collar["status"] == "synced":
        require_equal("synced", name, collar["confirmed_version"], collar["desired_version"])
    if collar["has_due_fence"] and collar["due_version"] and device.max_timestamp_s < world.restored_s:
        raise MismatchError("ready after a restore", f"{name} has sent only older uplinks")
    if collar["has_due_fence"]:
        geometry = (
            device.geometries[collar["confirmed_version"]] if device.has_undetected_fault else device.geometry
        )
        require_fence("has_due_fence", name, geometry, model.get_due_fence(name), SHAPES)


def get_readiness(collar):
    if collar["has_due_fence"]:
        return "ready"
    flags = set(collar["flags"])
    is_unreachable = collar["status"] == "unreachable" or flags & {"silent", "not_receiving"}
    return "needs_attention" if is_unreachable or flags & _ATTENTION_FLAGS else "waiting"


def _check_readiness(ranch, herd):
    model = ranch.model
    counts = Counter(get_readiness(ranch.collars[name]) for name in model.list_members(herd["id"]))
    counts["no_fence"] = not model.get_current_move(model.herd_keys[herd["id"]]).fence
    expected = next((each for each in ("needs_attention", "waiting", "no_fence") if counts[each]), "ready")
    actual = herd["readiness"], herd["waiting_count"], herd["attention_count"]
    require_equal("readiness", herd["id"], actual, (expected, counts["waiting"], counts["needs_attention"]))


async def _recheck_herd(world, ranch, herd_id):
    """A report that was still in a batch of contacts can be missing from either list."""
    await world.wait_for_contacts()
    world.counts["herds read again"] += 1
    herd = await world.require_success(ranch, "GET", f"/herds/{herd_id}")
    collars = (await world.require_success(ranch, "GET", "/collars", herd_id=herd_id))["items"]
    ranch.collars |= {collar["dev_eui"]: collar for collar in collars}
    _check_readiness(ranch, herd)
    _check_progress(world, ranch, herd)
