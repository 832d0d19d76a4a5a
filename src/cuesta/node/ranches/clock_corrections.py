"""Takes this node's ranches back in time after the database's clock has stepped back."""

import time
from contextlib import suppress

from cuesta.domain.clock import Clock
from cuesta.domain.clock_leads import MIN_STEP_S, ClockLead, ClockSegment, find_clock_lead
from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.reports.trackers import correct_order_times
from cuesta.service.logs import logger
from cuesta.service.runtime.clock import MAX_SKEW_S, VerifiedClock
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.escapes.clock_corrections import list_ranches_ahead, rewind_ranch

CHECK_INTERVAL_S = 0.25


class ClockCorrections:
    def __init__(
        self, database: Database, ranches: Ranches, clock: Clock, verified_clock: VerifiedClock
    ) -> None:
        self._database = database
        self._ranches = ranches
        self._clock = clock  # Unlike `verified_clock`, it can be read before the API resumes after a step.
        self._verified_clock = verified_clock
        self._segments: list[ClockSegment] = []  # Each step adds one.
        self._checked_ranch_ids: set[str] = set()
        self._checked_ranches: list[LoadedRanch] = []  # The owned ranches when none was left to check
        self._leads: dict[str, ClockLead] = {}  # These ranches have yet to be corrected for a lead.

    async def rewind_ranches(self) -> None:
        if abs(self._verified_clock.get_skew_s()) > MAX_SKEW_S or not self._ranches.is_store_available:
            return
        self._detect_step()
        if (owned := self._ranches.list_owned()) == self._checked_ranches:
            return
        ranches = {ranch.ranch_id: ranch for ranch in owned if ranch.ranch_id not in self._checked_ranch_ids}
        if not ranches:
            self._checked_ranches = owned
            return
        ahead_ids = await list_ranches_ahead(
            self._database, {key: self._clock.get_time(key) for key in ranches}
        )
        for ranch_id, ranch in ranches.items():
            lead = self._leads.get(ranch_id)
            if lead or ranch_id in ahead_ids:
                with suppress(NotFoundError):
                    now = self._clock.get_time(ranch_id)
                    await rewind_ranch(self._database, ranch_id, now, lead, correct_order_times)
                if lead:
                    ranch.reconciler.drain_contacts()  # These would bring the wrong times back.
                    ranch.reconciler.contacts.take_fixes()
                ranch.invalidate()
                logger.warning("ranch_time_corrected", ranch_id=ranch_id)
            self._leads.pop(ranch_id, None)
            self._checked_ranch_ids.add(ranch_id)

    def _detect_step(self) -> None:
        offset_s, now = self._verified_clock.offset_bounds_s[0], time.monotonic()
        self._segments = self._segments or [ClockSegment(offset_s, now, now)]
        latest = self._segments[-1]
        step_s = offset_s - latest.offset_s
        if step_s < -MIN_STEP_S:
            self._checked_ranch_ids.clear()
            self._checked_ranches = []
            lead = find_clock_lead(self._segments, offset_s)
            self._leads = {ranch.ranch_id: lead for ranch in self._ranches.list_owned()} if lead else {}
        if abs(step_s) > MIN_STEP_S:
            self._segments.append(ClockSegment(offset_s, latest.ended_at, now))
        else:
            self._segments[-1] = latest._replace(ended_at=now)
