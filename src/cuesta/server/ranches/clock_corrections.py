"""Takes this node's ranches back in time after the database's clock has stepped back."""

from contextlib import suppress

from cuesta.domain.clock import Clock
from cuesta.server.observability.logs import logger
from cuesta.server.ranches.registry import Ranches
from cuesta.server.runtime.clock import MAX_SKEW_S, VerifiedClock
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches.clock_corrections import MIN_STEP_S, list_ranches_ahead, rewind_ranch

CHECK_INTERVAL_S = 0.25


class ClockCorrections:
    def __init__(
        self, database: Database, ranches: Ranches, clock: Clock, verified_clock: VerifiedClock
    ) -> None:
        self._database = database
        self._ranches = ranches
        self._clock = clock  # Unlike `verified_clock`, it can be read before the API resumes after a step.
        self._verified_clock = verified_clock
        self._offsets_s: list[float] = []  # Each step adds the new offset from the monotonic clock.
        self._checked_ranch_ids: set[str] = set()
        self._misdated_ranch_ids: set[str] = set()  # This node saw their clock step forward and back again.

    async def rewind_ranches(self) -> None:
        if abs(self._verified_clock.get_skew_s()) > MAX_SKEW_S or not self._ranches.is_store_available:
            return
        self._detect_step()
        ranches = {
            each.ranch_id: each
            for each in self._ranches.list_owned()
            if each.ranch_id not in self._checked_ranch_ids
        }
        if not ranches:
            return
        ahead_ids = await list_ranches_ahead(
            self._database, {key: self._clock.get_time(key) for key in ranches}
        )
        for ranch_id, ranch in ranches.items():
            is_misdated = ranch_id in self._misdated_ranch_ids
            if is_misdated or ranch_id in ahead_ids:
                with suppress(NotFoundError):
                    await rewind_ranch(self._database, ranch_id, self._clock.get_time(ranch_id), is_misdated)
                if is_misdated:
                    ranch.reconciler.drain_contacts()  # These would bring the wrong times back.
                ranch.invalidate()
                logger.warning("ranch_time_corrected", ranch_id=ranch_id)
            self._misdated_ranch_ids.discard(ranch_id)
            self._checked_ranch_ids.add(ranch_id)

    def _detect_step(self) -> None:
        offset_s = self._verified_clock.offset_bounds_s[0]
        self._offsets_s = self._offsets_s or [offset_s]
        step_s = offset_s - self._offsets_s[-1]
        if step_s < -MIN_STEP_S:
            self._checked_ranch_ids.clear()
            if any(abs(offset_s - earlier_s) < MIN_STEP_S / 2 for earlier_s in self._offsets_s):
                self._misdated_ranch_ids = {ranch.ranch_id for ranch in self._ranches.list_owned()}
        if abs(step_s) > MIN_STEP_S:
            self._offsets_s.append(offset_s)
