"""Compares what the API shows and what the collars enforce with the model."""

import asyncio
from collections import Counter
from math import inf

from cuesta.checker.model.comparison import MismatchError, check_herds, require_equal, require_fence
from cuesta.simulator.operations.translation import get_geometry
from cuesta.simulator.run.recorder import convert_to_geojson
from tests.model.world import SHAPES

# Each round is one uplink of every collar that has not converged. The total exceeds 12 hours.
CONVERGENCE_INTERVALS_S = [30] * 12 + [300] * 30 + [1200] * 40
_ROUNDS_PER_READ = 3
_CONTACT_WRITE_DELAY_S = 0.6  # A node writes flags and last contacts in batches.
_VERSION_FIELDS = ("desired_version", "due_version", "confirmed_version", "stored_version")
_ATTENTION_FLAGS = {"unknown_version", "key_mismatch", "malformed_report"}
_LINK_FLAGS = {"never_heard", "silent", "not_receiving"}


async def check_ranch(world, ranch):
    model, previous_collars = ranch.model, ranch.collars
    herds = (await world.require_success(ranch, "GET", "/herds"))["items"]
    collars = (await world.require_success(ranch, "GET", "/collars"))["items"]
    ranch.collars = {collar["dev_eui"]: collar for collar in collars}
    check_herds(model, ranch.translator.parse_herds(herds), SHAPES)
    ranch.translator.record_copied_ids(model, herds)
    require_equal("active collars", "the ranch", sorted(ranch.collars), sorted(model.collars))
    for name, collar in ranch.collars.items():
        await _check_plan(world, ranch, name)
        _check_collar(world, model, name, collar)
        for field in _VERSION_FIELDS:
            if collar[field] < previous_collars.get(name, collar)[field]:
                raise MismatchError(f"{field} fell", f"{collar}, after {previous_collars[name]}")
    for herd in herds:
        if not _has_expected_readiness(ranch, herd):
            await _recheck_readiness(world, ranch, herd["id"])
        for name in model.list_members(herd["id"]):
            if herd["stored_until"] and not model.list_live_moves(model.collars[name].timeline_key):
                _check_stored_moves(world, model, name, ranch.translator.parse_time(herd["stored_until"]))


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


def _check_collar(world, model, name, collar):
    expected, device = model.collars[name], world.devices[name]
    require_equal("herd_id", name, collar["herd_id"], model.get_herd_id(expected))
    require_equal("animal_id", name, collar["animal_id"], expected.animal_id)
    require_equal(
        "is_penned", name, collar["is_penned"], bool(model.get_individual_move(expected, model.now_s))
    )
    for flag in set(collar["flags"]) - _LINK_FLAGS - device.faults:
        raise MismatchError(f"flag {flag} without a cause", str(collar))
    time_s = inf if "wrong_clock" in device.faults else world.now_s
    if device.firmware.flash.active.version:
        world.assignments.check_enforcement(name, device.geometry, time_s, SHAPES)
    if collar["confirmed_version"] not in device.geometries:
        raise MismatchError("confirmed_version was never enforced", str(collar))
    if collar["status"] == "synced":
        require_equal("synced", name, collar["confirmed_version"], collar["desired_version"])
    if collar["has_due_fence"]:
        geometry = (
            device.geometries[collar["confirmed_version"]] if device.has_undetected_fault else device.geometry
        )
        require_fence("has_due_fence", name, geometry, model.get_due_fence(name), SHAPES)


def _get_readiness(collar):
    if collar["has_due_fence"]:
        return "ready"
    flags = set(collar["flags"])
    is_unreachable = collar["status"] == "unreachable" or flags & {"silent", "not_receiving"}
    return "needs_attention" if is_unreachable or flags & _ATTENTION_FLAGS else "waiting"


def _has_expected_readiness(ranch, herd):
    model = ranch.model
    counts = Counter(_get_readiness(ranch.collars[name]) for name in model.list_members(herd["id"]))
    counts["no_fence"] = not model.get_current_move(model.herd_keys[herd["id"]]).fence
    expected = next((each for each in ("needs_attention", "waiting", "no_fence") if counts[each]), "ready")
    actual = herd["readiness"], herd["waiting_count"], herd["attention_count"]
    return actual == (expected, counts["waiting"], counts["needs_attention"])


async def _recheck_readiness(world, ranch, herd_id):
    """A batch of contacts may have been written between the two lists."""
    await asyncio.sleep(2 * _CONTACT_WRITE_DELAY_S)
    herd = await world.require_success(ranch, "GET", f"/herds/{herd_id}")
    collars = (await world.require_success(ranch, "GET", "/collars", herd_id=herd_id))["items"]
    ranch.collars |= {collar["dev_eui"]: collar for collar in collars}
    if not _has_expected_readiness(ranch, herd):
        counts = {key: value for key, value in herd.items() if key.endswith("_count")}
        raise MismatchError(f"readiness {herd['readiness']}", f"{herd_id} has {counts} for {collars}")


def _check_stored_moves(world, model, name, until_s):
    """Without any further downlink, the collar must enforce the due fence at all times up to `until_s`."""
    device, collar = world.devices[name], model.collars[name]
    if device.has_undetected_fault or name in world.stranded_names:
        return
    flash = device.firmware.flash
    times_s = [move.time_s for move in model.list_future_moves(collar)]
    for time_s in times_s + [move.activate_at - world.epoch for move in flash.stored_moves]:
        if time_s <= until_s:
            moves = [
                flash.active,
                *(move for move in flash.stored_moves if move.activate_at - world.epoch <= time_s),
            ]
            geometry, expected = convert_to_geojson(moves[-1].fence), model.get_due_move(collar, time_s).fence
            require_fence("stored plan", f"{name} at {time_s} s", geometry, expected, SHAPES)


def _check_convergence(world, ranch, name):
    model, collar, device = ranch.model, ranch.collars[name], world.devices[name]
    if name in world.stranded_names and not collar["has_due_fence"] and "unknown_version" in collar["flags"]:
        return
    flash = device.firmware.flash
    versions = [move.version for move in (flash.active, *flash.stored_moves)]
    shown = {key: collar[key] for key in ("status", "flags", *_VERSION_FIELDS)}
    owner = f"{name}, which holds versions {versions} and is shown as {shown},"
    require_fence("final fence", owner, device.geometry, model.get_due_fence(name), SHAPES)
    require_equal("final readiness", owner, _get_readiness(collar), "ready")
    require_equal("final confirmed_version", owner, collar["confirmed_version"], flash.active.version)
    if device.firmware.clock_offset_s == 0:
        device.has_undetected_fault = False
        times_s = [move.activate_at - world.epoch for move in flash.stored_moves]
        if "wrong_clock" not in collar["flags"]:
            times_s += [move.time_s for move in model.list_future_moves(model.collars[name])[:1]]
        _check_stored_moves(world, model, name, max(times_s, default=0))


async def converge(world):
    """Exchange frames until every collar enforces its due fence, stores its next move, and is shown so."""
    names = [name for ranch in world.ranches for name in ranch.model.collars]
    for round_count, interval_s in enumerate(CONVERGENCE_INTERVALS_S, start=1):
        await world.exchange_frames(names, interval_s)
        if round_count % _ROUNDS_PER_READ:
            continue
        if round_count > 2 * _ROUNDS_PER_READ:
            await asyncio.sleep(_CONTACT_WRITE_DELAY_S / 2)
        errors = {}
        for ranch in world.ranches:
            await check_ranch(world, ranch)
            for name in ranch.collars:
                try:
                    _check_convergence(world, ranch, name)
                except MismatchError as error:
                    errors[name] = error
        if not (names := list(errors)):
            return
    raise errors[names[0]]
