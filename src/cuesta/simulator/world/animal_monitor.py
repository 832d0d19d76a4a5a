"""Tells the history where an animal really is, and what its collar enforces."""

from typing import get_args

from cuesta.checker.containment import observations
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Point
from cuesta.protocol.report import Containment
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.messages import AnimalObserved

# The index is the containment's value.
CONTAINMENT_NAMES: tuple[observations.Containment, ...] = get_args(observations.Containment)


def get_containment(collar: Collar) -> observations.Containment:
    """Unlike the containment of the latest fix, this follows an activation at once, and survives a reboot."""
    if not collar.flash.active.fence.rings:
        return "no_fence"
    if not collar.flash.has_entered:
        return "not_entered"
    return "escaped" if collar.enforcer.containment is Containment.ESCAPED else "contained"


class AnimalMonitor:
    def __init__(self, context: CellContext, collar: Collar) -> None:
        self._events = context.events
        self._collar = collar
        # Only operations record hazards. Without any, the position matters only when enforcement changes.
        self._emits_every_position = context.scenario.operations.count > 0
        self._emitted_state: tuple[object, ...] = (0, False, False, None)

    def observe_animal(self, point: Point) -> None:
        collar = self._collar
        flash = self._collar.flash
        is_handover_open = bool(flash.open_fences)
        state = (
            flash.active.version,
            flash.has_entered,
            is_handover_open,
            point if self._emits_every_position else None,
        )
        if state != self._emitted_state:
            self._emitted_state = state
            self._events.emit(
                AnimalObserved(
                    self._events.time_s,
                    collar.dev_eui,
                    point,
                    get_containment(collar),
                    is_handover_open,
                    collar.capabilities.handover,
                    not collar.is_protocol_2,
                )
            )
