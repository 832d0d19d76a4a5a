"""Decides what a sweep of a view reads, from the times of its collars' contacts and the logged ones."""

from collections.abc import Iterable, Set
from typing import NamedTuple

from cuesta.domain.status import SILENCE_S
from cuesta.storage.collars.collar_states import Collar
from cuesta.storage.collars.telemetry import Telemetry


class Sweep(NamedTuple):
    """Each field has DevEUIs."""

    whole_collars: set[str]
    telemetry: set[str]


class ViewContacts:
    def __init__(self) -> None:
        self.logged_dev_euis: set[str] = set()  # Their routine contacts have not been sent.
        self._heard_times: dict[str, float] = {}  # Silence counts from these. The key is the DevEUI.
        self._timed_dev_euis: set[str] = set()  # A routine contact can change the status of these.

    def apply_collars(self, collars: Iterable[Collar], removed: Iterable[str], is_reset: bool) -> None:
        if is_reset:
            self._heard_times.clear()
            self._timed_dev_euis.clear()
        for dev_eui in removed:
            self._heard_times.pop(dev_eui, None)
            self._timed_dev_euis.discard(dev_eui)
        for collar in collars:
            dev_eui = collar.dev_eui
            self._heard_times[dev_eui] = collar.registered_at if collar.seen_at is None else collar.seen_at
            if collar.has_timed_facts or collar.facts.is_silent:
                self._timed_dev_euis.add(dev_eui)
            else:
                self._timed_dev_euis.discard(dev_eui)

    def find_silence_changes(self, since: float, now: float) -> set[str]:
        start, end = sorted((since - SILENCE_S, now - SILENCE_S))  # The clock can have stepped back.
        return {dev_eui for dev_eui, heard_at in self._heard_times.items() if start <= heard_at <= end}

    def plan_sweep(self, changed_dev_euis: Set[str], since: float, now: float) -> Sweep:
        """`changed_dev_euis` are read whole in any case. `since` is the time of the previous sweep."""
        whole = self.find_silence_changes(since, now)
        whole |= changed_dev_euis
        whole |= self.logged_dev_euis & self._timed_dev_euis
        return Sweep(
            whole, {dev_eui for dev_eui in self.logged_dev_euis - whole if dev_eui in self._heard_times}
        )

    def finish_sweep(self, telemetry: Iterable[Telemetry]) -> None:
        self.logged_dev_euis = set()
        for each in telemetry:
            self._heard_times[each.dev_eui] = each.seen_at
