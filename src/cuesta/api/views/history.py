"""The collars that changed after each recent cursor of a view, so that a stream resumes without a scan."""

import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import dropwhile
from math import inf

from cuesta.api.views.contacts import Sweep
from cuesta.storage.collars.change_feed import Checkpoint

RETENTION_S = 70.0  # After 60 s without a message, a console reads the change feed, and gets another cursor.


@dataclass(slots=True)
class _Interval:
    changes: Sweep = field(default_factory=lambda: Sweep(set(), set()))
    ended_at: float = inf  # The monotonic time of the next checkpoint.


class ViewHistory:
    def __init__(self) -> None:
        self._intervals: dict[Checkpoint, _Interval] = {}  # The key is the start. The latest is last.
        self._latest = _Interval()

    def __contains__(self, checkpoint: object) -> bool:
        return checkpoint in self._intervals

    def record_changes(self, whole_collars: Iterable[str], telemetry: Iterable[str] = ()) -> None:
        """Call with the DevEUIs of a message, before adding its checkpoint."""
        self._latest.changes.whole_collars.update(whole_collars)
        self._latest.changes.telemetry.update(telemetry)

    def add_checkpoint(self, checkpoint: Checkpoint) -> None:
        now = time.monotonic()
        self._intervals = {
            start: interval
            for start, interval in self._intervals.items()
            if interval.ended_at > now - RETENTION_S
        }
        if checkpoint not in self._intervals:  # A stopped clock can repeat one.
            self._latest.ended_at = now
            self._latest = self._intervals[checkpoint] = _Interval()

    def collect_changes(self, checkpoints: set[Checkpoint | None]) -> Sweep:
        """Return the DevEUIs that were recorded after the earliest of `checkpoints`."""
        changes = Sweep(set(), set())
        for _, interval in dropwhile(lambda item: item[0] not in checkpoints, self._intervals.items()):
            changes.whole_collars.update(interval.changes.whole_collars)
            changes.telemetry.update(interval.changes.telemetry)
        return changes
