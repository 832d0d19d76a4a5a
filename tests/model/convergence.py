"""Lets the collars communicate until they have what the model expects."""

import asyncio
from math import inf

from cuesta.checker.model.comparison import MismatchError, require_equal, require_fence
from tests.model.containment import (
    check_firmware_marks,
    check_hazard_marks,
    check_herd_counts,
    check_shown_containment,
    check_unfenced_events,
)
from tests.model.events import check_events
from tests.model.invariants import VERSION_FIELDS, check_ranch, get_readiness
from tests.model.stored_moves import check_stored_handovers, check_stored_moves
from tests.model.world import SHAPES

# Each round is one uplink of every collar that has not converged. The total exceeds 12 hours.
CONVERGENCE_INTERVALS_S = [30] * 12 + [300] * 30 + [1200] * 40
_ROUNDS_PER_READ = 3
_READ_INTERVAL_S = 0.3
_REPAIRED_FLAGS = {"storage_lost", "unknown_version", "key_mismatch"}


def _check_convergence(world, ranch, name):
    model = ranch.model
    collar = ranch.collars[name]
    device = world.devices[name]
    flash = device.firmware.flash
    versions = device.list_versions()
    awaits_farmer = max(versions) > world.backup_versions.get(name, inf) and world.has_restored_fence(collar)
    awaits_farmer |= name in world.ahead_names
    # A farmer's undelivered choice does not apply to the herd in which the collar enters service later.
    awaits_farmer |= name in world.entered_names and any(
        (name, each) in world.lost_versions for each in versions
    )
    if awaits_farmer and "unknown_version" in collar["flags"] and not collar["has_due_fence"]:
        return  # After a restore, such a collar keeps what it holds until a farmer chooses a fence.
    shown = {key: collar[key] for key in ("status", "flags", *VERSION_FIELDS)}
    owner = f"{name}, which holds versions {versions} and is shown as {shown},"
    require_fence("final fence", owner, device.geometry, model.get_due_fence(name), SHAPES)
    require_equal("final readiness", owner, get_readiness(collar), "ready")
    require_equal("final confirmed_version", owner, collar["confirmed_version"], flash.active.version)
    require_equal("final flags", owner, _REPAIRED_FLAGS.intersection(collar["flags"]), set())
    if device.firmware.clock_offset_s == 0:
        times_s = [move.activate_at - world.epoch for move in flash.stored_moves]
        if "wrong_clock" not in collar["flags"]:
            times_s += [move.time_s for move in model.list_future_moves(model.collars[name])[:1]]
        check_stored_moves(world, model, name, max(times_s, default=0))
        check_stored_handovers(world, model, name)
        device.has_undetected_fault = False
        device.is_off_plan &= bool(flash.open_fences)
    check_shown_containment(device, collar)


async def converge(world):
    """Exchange frames until each collar in coverage has its due fence and next move, and is shown so."""
    names = [name for ranch in world.ranches for name in ranch.model.collars]
    names = covered_names = [name for name in names if world.devices[name].is_in_coverage]
    for round_count, interval_s in enumerate(CONVERGENCE_INTERVALS_S, start=1):
        await world.radio.exchange_frames(names, interval_s)
        if round_count % _ROUNDS_PER_READ:
            continue
        if round_count > 2 * _ROUNDS_PER_READ:
            await asyncio.sleep(_READ_INTERVAL_S)
        errors = {}
        for ranch in world.ranches:
            await check_ranch(world, ranch)
            for name in filter(ranch.collars.__contains__, covered_names):
                try:
                    _check_convergence(world, ranch, name)
                except MismatchError as error:
                    errors[name] = error
        if not (names := list(errors)):
            break
    else:
        raise errors[names[0]]
    for ranch in world.ranches:
        may_be_outdated = world.has_unwritten_contacts
        await check_ranch(world, ranch)
        try:
            check_herd_counts(world, ranch)
        except MismatchError:  # The first report with a position may still be in a batch of contacts.
            if not may_be_outdated:
                raise
            await world.wait_for_contacts()
            world.counts["animal counts read again"] += 1
            await check_ranch(world, ranch)
            check_herd_counts(world, ranch)
        await check_events(world, ranch)
        check_firmware_marks(world, ranch)
        await check_unfenced_events(world, ranch)
    await check_hazard_marks(world)
