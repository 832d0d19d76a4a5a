"""Records the gaps in which a change of fence leaves a contained animal with no fence enforced."""

from typing import NamedTuple

from cuesta.protocol.flash import Flash
from cuesta.simulator.world.event_queue import EventQueue


class Gap(NamedTuple):
    dev_eui: str
    version: int  # The activation of this version started the gap.
    duration_s: float


class ContainmentLog:
    def __init__(self, events: EventQueue) -> None:
        self._events = events
        self._enforcing_dev_euis: set[str] = set()
        # This maps each DevEUI to the version and the start time of its gap.
        self._open_gaps: dict[str, tuple[int, float]] = {}
        self._closed_gaps: list[Gap] = []

    def record_state(self, dev_eui: str, flash: Flash) -> None:
        """The removal of a fence starts no gap and ends an open one, because the animal then needs none."""
        is_removed = not flash.active.fence.rings
        if (flash.has_entered or is_removed) and dev_eui in self._open_gaps:
            self._closed_gaps.append(self._measure_open_gap(dev_eui))
            del self._open_gaps[dev_eui]
        if flash.has_entered:
            self._enforcing_dev_euis.add(dev_eui)
        elif dev_eui in self._enforcing_dev_euis:
            self._enforcing_dev_euis.remove(dev_eui)
            if not is_removed:
                self._open_gaps[dev_eui] = flash.active.version, self._events.time_s

    def list_gaps(self) -> list[Gap]:
        """Return all gaps. A gap that is still open ends at the current time."""
        return [*self._closed_gaps, *map(self._measure_open_gap, self._open_gaps)]

    def _measure_open_gap(self, dev_eui: str) -> Gap:
        version, start_s = self._open_gaps[dev_eui]
        return Gap(dev_eui, version, self._events.time_s - start_s)
