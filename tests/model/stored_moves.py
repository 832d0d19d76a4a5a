"""Compares the moves in a collar's flash with the model."""

from itertools import pairwise

from cuesta.checker.model.comparison import require_equal, require_fence
from cuesta.checker.model.operations import REDRAWN_SUFFIX
from cuesta.simulator.operations.shapes import SQUARE_NAMES
from cuesta.simulator.run.recorder import convert_to_geojson
from tests.model.world import SHAPES


def _list_paddock_names(*fences):
    return sorted(shape.removesuffix(REDRAWN_SUFFIX) for fence in fences for shape in fence)


def are_adjoining(first, second):
    return len(first) == len(second) == 1 and tuple(_list_paddock_names(first, second)) in pairwise(
        SQUARE_NAMES
    )


def check_stored_moves(world, model, name, until_s):
    """Without any further downlink, the collar must enforce the due fence at all times up to `until_s`."""
    flash = world.devices[name].firmware.flash
    collar = model.collars[name]
    stored = {move.activate_at - world.epoch: move for move in flash.stored_moves}
    move = flash.active
    for time_s in sorted(stored.keys() | {each.time_s for each in model.list_future_moves(collar)}):
        if time_s <= until_s:
            move = stored.get(time_s, move)
            expected = model.get_due_move(collar, time_s).fence
            require_fence(
                "stored plan", f"{name} at {time_s} s", convert_to_geojson(move.fence), expected, SHAPES
            )


def check_stored_handovers(world, model, name):
    """A stored herd move keeps the preceding fence open exactly if the two join and the edit allows it."""
    firmware = world.devices[name].firmware
    collar = model.collars[name]
    if not firmware.capabilities.handover or model.list_live_moves(collar.timeline_key):
        return
    for previous, stored in pairwise((firmware.flash.active, *firmware.flash.stored_moves)):
        time_s = stored.activate_at - world.epoch
        first, second = model.get_due_move(collar, time_s - 0.5), model.get_due_move(collar, time_s)
        if len(first.fence) > 1 or len(second.fence) > 1:
            continue  # The outline of a transit fence is not specified.
        is_redraw = first.fence != second.fence and _list_paddock_names(first.fence) == _list_paddock_names(
            second.fence
        )
        has_handover = second.allows_handover and (are_adjoining(first.fence, second.fence) or is_redraw)
        owner = f"the move of {name} from {first.fence} to {second.fence} at {time_s} s"
        require_equal("stored handover", owner, stored.has_predecessor(previous.fence), has_handover)
        if not second.allows_handover:
            require_equal("stored handover", owner, stored.predecessors, ())
