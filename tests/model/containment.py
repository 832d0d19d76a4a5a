"""Steps that move animals, and the comparison of what the API says about them with the truth."""

from collections import Counter

from cuesta.checker.containment.announcements import UNFENCED_CODES, list_plan
from cuesta.checker.model import operations
from cuesta.checker.model.comparison import MismatchError, require_equal
from cuesta.checker.model.state import UnspecifiedError
from cuesta.protocol.report import MAX_FULL_REPORT_BYTES
from cuesta.simulator.operations.translation import parse_warnings
from cuesta.simulator.world.animal_monitor import get_containment
from tests.model.animals import DESTINATIONS, ROAD_POINTS
from tests.model.stored_moves import are_adjoining
from tests.support.fences import CENTER

_ESCAPE_DISTANCE_UNITS = 500  # This distance south of the row's axis is outside every fence.


async def walk_animals(world, step):
    for name in step.dev_euis:
        animal = world.animals[name]
        animal.follows_fence = step.destination is None
        if step.destination:
            animal.walk_to(DESTINATIONS[step.destination], world.now_s)
        else:
            animal.walk_into_fence(world.now_s)


async def visit_roads(world, _=None):
    """Each contained animal tries to reach each recorded road, and returns. List the visits that succeed."""
    visits = []
    for ranch in world.ranches:
        for name in ranch.model.collars:
            animal = world.animals[name]
            device = world.devices[name]
            start = device.position
            for road_name in ranch.judge.hazards if get_containment(device.firmware) == "contained" else ():
                animal.walk_to(ROAD_POINTS[road_name], world.now_s)
                if (
                    device.position == ROAD_POINTS[road_name]
                    and get_containment(device.firmware) == "contained"
                ):
                    visits.append((ranch, name, road_name))
                animal.walk_to(start, world.now_s)
    return visits


async def check_hazard_marks(world):
    """A herd stays marked for as long as one of its converged collars permits a road."""
    for ranch, name, road_name in await visit_roads(world):
        collar = ranch.collars[name]
        device = world.devices[name]
        if collar["has_due_fence"] and _reports_fully(device) and not device.is_off_plan:
            warnings = parse_warnings(ranch.herds[collar["herd_id"]], world.epoch)
            if not any(road_name in warning.hazard_names for warning in warnings):
                raise MismatchError("herd is not marked", f"{name} can walk onto {road_name}")
            world.counts["roads reached"] += 1


def check_firmware_marks(world, ranch):
    """A herd marks the next move of a collar without handovers, even one saved before its first contact."""
    for name, collar in ranch.collars.items():
        device = world.devices[name]
        due_move, *future_moves = list_plan(ranch.model, name)
        if device.firmware.capabilities.handover or not (collar["has_due_fence"] and _reports_fully(device)):
            continue
        if future_moves and are_adjoining(due_move.fence, future_moves[0].fence):
            time_s = future_moves[0].time_s
            if not any(
                warning.code in UNFENCED_CODES
                and time_s in warning.move_times_s
                and name in (warning.dev_euis or [name])
                for warning in parse_warnings(ranch.herds[collar["herd_id"]], world.epoch)
            ):
                raise MismatchError("move is not marked", f"{name} has no handover at {time_s} s")
            world.counts["moves that must be marked"] += 1


async def escape_fence(world, step):
    name = step.dev_eui
    animal = world.animals[name]
    device = world.devices[name]
    world.get_active_ranch(name)
    if get_containment(device.firmware) != "contained":
        raise UnspecifiedError(f"the animal of {name} is not contained")
    start = device.position
    animal.walk_to((start[0], CENTER[1] - _ESCAPE_DISTANCE_UNITS), world.now_s, ignores_stimulus=True)
    world.advance_time(30)
    uplink = world.radio.build_uplink(name)
    if not step.is_delayed:
        await world.radio.send_uplink(name, uplink)
    if step.returns:
        animal.walk_to(start, world.now_s)
    await world.radio.exchange_frames([name], 30)
    if step.is_delayed:
        await world.radio.send_uplink(name, uplink)


def _reports_fully(device):
    return device.is_in_coverage and device.max_report_bytes >= MAX_FULL_REPORT_BYTES


def _is_handover_open(collar):
    return collar["handover"] in ("open", "straggling")


def check_shown_containment(device, collar):
    """`collar` is how the API shows a converged collar."""
    if device.is_reported_escaped is None and collar["containment"] == "escaped":
        device.is_reported_escaped = True
    expected = "escaped" if device.is_reported_escaped else get_containment(device.firmware)
    if device.firmware.flash.active.version and _reports_fully(device):
        require_equal("shown containment", collar["dev_eui"], collar["containment"], expected)
        is_open = bool(device.firmware.flash.open_fences)
        require_equal("shown handover", collar["dev_eui"], _is_handover_open(collar), is_open)


def check_herd_counts(world, ranch):
    """Every collar of `ranch` must have converged and reported its animal's present state."""
    for herd_id, herd in ranch.herds.items():
        names = ranch.model.list_members(herd_id)
        if not all(
            ranch.collars[name]["has_due_fence"] and _reports_fully(world.devices[name]) for name in names
        ):
            continue
        counts = Counter(_get_animal_state(world.devices[name]) for name in names)
        for state in ("escaped", "unfenced", "previous", "inside"):
            require_equal(f"{state}_count", herd_id, herd[f"{state}_count"], counts[state])


def _get_animal_state(device):
    if device.is_reported_escaped:
        return "escaped"
    held_state = "previous" if device.firmware.flash.open_fences else "inside"
    return {"not_entered": "unfenced", "contained": held_state}.get(get_containment(device.firmware))


async def check_unfenced_events(world, ranch):
    """Where a converged collar could not comply and no operation warned, an event says so."""
    for name, collar in ranch.collars.items():
        if ranch.judge.has_unannounced_gap(name) and collar["is_unfenced"] and collar["has_due_fence"]:
            uplinks = world.devices[name].delivered_uplinks
            contained_s = max(
                (each.sent_s for each in uplinks if each.report.containment == "contained"), default=0
            )
            if not any(
                (event["type"], event["dev_eui"]) == ("animal_unfenced", name)
                and ranch.translator.parse_time(event["occurred_at"]) > contained_s
                for event in await world.list_events(ranch)
            ):
                raise MismatchError("unannounced walk without an event", name)
            world.counts["unforeseeable walks"] += 1


def check_needless_warnings(world, ranch, after, operation, warnings):
    """A move between adjoining paddocks must not warn of a collar that is known to have a handover."""
    before = ranch.model
    if not isinstance(operation, operations.SaveEdit) or operation.herd_id not in before.herd_keys:
        return
    for name in before.list_members(operation.herd_id):
        device = world.devices[name]
        collar = after.collars[name]
        shown = ranch.collars.get(name)
        old_fence = before.get_due_fence(name)
        new_move = [after.get_due_move(collar, after.now_s), *after.list_future_moves(collar)][-1]
        is_known_to_be_contained = (
            shown is not None
            and ranch.checked_change_count == len(before.changes)
            and (shown["status"], shown["containment"], shown["flags"]) == ("synced", "contained", [])
            and not (
                device.faults
                or device.has_sent_partial_report
                or _is_handover_open(shown)
                or shown["is_penned"]
            )
        )
        if not (
            is_known_to_be_contained
            and device.firmware.capabilities.handover
            and new_move.allows_handover
            and are_adjoining(old_fence, new_move.fence)
        ):
            continue
        for warning in warnings:
            if warning.code in UNFENCED_CODES and name in (warning.dev_euis or [name]):
                raise MismatchError(
                    f"needless warning {warning.code}", f"{name} goes from {old_fence} to {new_move.fence}"
                )
        world.counts["moves that must have no warning"] += 1
