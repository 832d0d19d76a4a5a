"""Decides what a report may change in a collar's observation, and whether its log needs the report.

Uplink order selects only what is shown. The log gets every escaped report, and every other report that can
end an escape. `escape_log` derives the escapes from it. docs/reference/time.md states the rules.
"""

import math
from zlib import crc32

from msgspec import Struct, field, structs

from cuesta.domain.timestamps import (
    MAX_WEBHOOK_DELAY_S,
    MAX_WEBHOOK_LATENCY_S,
    MIN_RESTART_DURATION_S,
    is_delayed_walk,
)
from cuesta.lorawan.events import Uplink
from cuesta.protocol.fence import Point
from cuesta.protocol.records import MAX_FRAME_GAP, Arrival
from cuesta.protocol.report import NO_TRANSFER, ActiveSection, Containment, Receipt, Report
from cuesta.reports.legacy.credibility import filter_latest_report, filter_report
from cuesta.reports.legacy.report_order import MAX_PROVEN_FRAME_GAP
from cuesta.reports.legacy.uplink_order import UplinkOrder
from cuesta.reports.liveness import has_proven_liveness, may_precede_restore
from cuesta.reports.positions import find_routine_position, is_plausible_fix, resolve_position
from cuesta.reports.reading import build_containment_report, is_repeated, read_report
from cuesta.reports.tracking import Novelty, ObservedCollar, Reading

_MAX_POSSIBLE_RETURN_COUNT = 8
_MIN_POLL_INTERVAL_S = 25.0  # The interval during a transfer, less its jitter and a margin


class LegacyTracker(Struct, gc=False):
    """The `ReportTracker` of protocol 1 and 2. Only `order` is stored."""

    order: UplinkOrder = field(default_factory=UplinkOrder)
    first_frame_counter: int = 0  # The counter of the first report that this node has accepted
    # This node has accepted a report for each of these frame counters. The last is that of the latest report.
    consecutive_counters: range = range(0)
    live_since: float = math.inf  # The time of the first answer to a challenge after a restore
    unchecked_return: int | None = None
    unenforced_version: int = 0  # This version's first `NOT_ENTERED` report has become a possible return.
    # The frame counters cannot end the escape in progress, so an inside report gets a challenge.
    needs_challenge: bool = False

    def update_record(self, collar: ObservedCollar) -> None:
        order_lost_at = collar.record.order_lost_at
        if order_lost_at > max(collar.last_seen_at, self.order.lost_until):
            self.order.record_lost_period(collar.last_seen_at, order_lost_at)

    def read_uplink(self, collar: ObservedCollar, uplink: Uplink, now: float) -> Reading:
        order, previous_session, report = self.order, self.order.session, read_report(uplink)
        if order.is_latest(uplink):
            return Reading(Novelty.COPY, report)
        frame_gap = order.accept_uplink(uplink, now)
        if frame_gap is None:
            if report and (credible_report := filter_report(order, collar.record, report)):
                self.observe_earlier_report(collar, uplink, credible_report, now)
            return Reading(Novelty.EARLIER, report)
        if collar.record.is_escaped and not (
            0 < frame_gap <= MAX_PROVEN_FRAME_GAP and uplink.received_at >= collar.uplink_timestamp
        ):
            self.needs_challenge = True
        is_new_session = order.session != previous_session
        credible_report = filter_latest_report(order, collar.record, uplink, report, is_new_session)
        return Reading(Novelty.LATEST, report, frame_gap, credible_report)

    def is_settled(self, collar: ObservedCollar) -> bool:
        order = self.order
        return not (
            order.may_be_replay or order.malformed_score or order.lost_frame_count or order.slow_clock_s
        )

    def accept_routine_uplink(self, collar: ObservedCollar, uplink: Uplink, now: float) -> int:
        order, counter = self.order, uplink.frame_counter
        if not (
            counter == order.frame_counter + 1 == self.consecutive_counters.stop
            and (now < order.next_return_at or not collar.record.confirmed_version)
            and crc32(uplink.session_id.encode()) == order.session
            and (report := read_report(uplink))
            and (telemetry := report.telemetry)
            and _repeats_status(collar, report)
            and (position := find_routine_position(collar, telemetry.position, telemetry.offset))
        ):
            return 0
        self.consecutive_counters = range(self.consecutive_counters.start, counter + 1)
        collar.status = report.status
        if telemetry.battery_percent is not None:
            collar.observation.battery_percent = telemetry.battery_percent
        collar.apply_routine_fix(position, uplink.received_at, order.accept_next_uplink(uplink, now), now)
        return 1

    def needs_return_challenge(self, collar: ObservedCollar) -> bool:
        order, active = self.order, collar.active
        return (
            (
                order.may_be_replay
                or order.may_be_lost_uplink
                or order.may_be_unsaved_uplink
                or self.needs_challenge
            )
            and active is not None
            and active.containment in (Containment.CONTAINED, Containment.NO_FENCE)
        )

    def resolve_escape(self, collar: ObservedCollar) -> None:
        is_escaped = collar.record.is_escaped
        if not (is_escaped and collar.active and collar.active.containment is Containment.ESCAPED):
            self.needs_challenge = is_escaped

    def record_foreign_escape(self, collar: ObservedCollar, read_at: float) -> None:
        self.order.escaped_at = read_at  # No earlier answer to a challenge proves a return.
        for report in self.order.possible_returns:
            collar.observation.add_unsaved_report(report)

    def observe_report(self, collar: ObservedCollar, uplink: Uplink, reading: Reading, now: float) -> None:
        report, frame_gap = reading.credible_report, reading.frame_gap
        assert report
        observation, order, active = collar.observation, self.order, report.active
        timestamp = uplink.received_at
        # The collar can have reset its counter since this uplink. If a crash lost that evidence, a replay of
        # the uplink would have the highest counter again, and could end an escape.
        may_precede_reset = frame_gap > 1 and order.precedes_latest(timestamp + MAX_WEBHOOK_LATENCY_S)
        order.reported_at = order.choose_next_time(timestamp, now)
        order.clock_offset_s = order.reported_at - timestamp
        if not observation.first_arrived_at:
            # Without any stored order, a later owner could not even see a reset.
            may_precede_reset |= bool(collar.record.confirmed_version) and not (
                collar.record.uplink_order or collar.record.order_lost_at
            )
            observation.first_arrived_at = now
            self.first_frame_counter = uplink.frame_counter
            # Only an uplink that continues the stored order is above all that the last owner left unsaved.
            if not frame_gap and collar.record.uplink_order and collar.record.confirmed_version:
                order.max_unsaved_frame_counter = order.max_frame_counter + MAX_FRAME_GAP
        counter, counters = uplink.frame_counter, self.consecutive_counters
        is_consecutive = frame_gap == 1 and counter == counters.stop
        self.consecutive_counters = range(counters.start if is_consecutive else counter, counter + 1)
        if order.lost_frame_count and self.live_since == math.inf and has_proven_liveness(collar):
            self.live_since = order.reported_at
        lacks_version = active is not None and active.receipt.version < collar.record.confirmed_version
        earliest_time = observation.estimate_earliest_time(timestamp, now, lacks_version)
        self.detect_slow_clock(collar, report, timestamp, now)

        position = resolve_position(collar, report)
        is_plausible = position is None or is_plausible_fix(collar, position, active)
        arrival = Arrival.HIGHEST
        if order.may_be_replay:
            arrival = Arrival.LATEST
            if lacks_version:
                earliest_time = 0.0  # It can be from before the receipt, and then contradicts nothing.
        if (
            arrival is Arrival.HIGHEST
            or has_proven_liveness(collar)
            or self._accept_after_reset(collar, report, now)
        ):
            observation.apply_report(
                report, is_plausible, 0.0 if may_precede_restore(collar, now) else earliest_time
            )
            if position:
                observation.apply_fix(position, is_plausible, collar.last_seen_at, order.reported_at)

        if active and is_plausible:
            is_escaping = active.containment is Containment.ESCAPED or collar.record.is_escaped
            is_late_walk = (
                observation.delay_s > MAX_WEBHOOK_LATENCY_S and active.containment is Containment.NOT_ENTERED
            )
            if is_escaping or is_late_walk or observation.unsaved_reports or now >= order.next_return_at:
                self._log_report(
                    collar, uplink, active, report.stored, position, arrival, order.reported_at, now
                )
            if may_precede_reset and order.possible_returns:
                observation.add_unsaved_report(order.possible_returns[-1])

    def detect_slow_clock(self, collar: ObservedCollar, report: Report, timestamp: float, now: float) -> None:
        """A backlog also has old timestamps, but none from before the reported version was assigned."""
        order, age_s = self.order, now - timestamp
        if age_s < order.slow_clock_s - MAX_WEBHOOK_LATENCY_S:
            order.slow_clock_s = 0.0
        if age_s <= MAX_WEBHOOK_LATENCY_S:
            return
        versions = (
            report.active and report.active.receipt.version,
            report.stored and report.stored.version,
            report.progress and report.progress.transfer and report.progress.transfer.version,
        )
        if any(
            move.version in versions and timestamp + MAX_WEBHOOK_LATENCY_S < move.assigned_at <= now
            for move in collar.record.assignments + collar.record.superseded
        ):
            order.slow_clock_s = age_s

    def observe_earlier_report(
        self, collar: ObservedCollar, uplink: Uplink, report: Report, now: float
    ) -> None:
        """Log a report that `self.order` has not accepted. It is old only if there is evidence for that."""
        position = resolve_position(collar, report)
        if not report.active or (position and not is_plausible_fix(collar, position, report.active)):
            return
        order, timestamp = self.order, uplink.received_at
        session = crc32(uplink.session_id.encode())
        is_duplicate = order.is_duplicate(uplink)
        # Without `escaped_at`, release 0.2.0 accepted the escaped report. It had an event, but no log.
        if is_duplicate and not (report.active.containment is Containment.ESCAPED and order.escaped_at):
            return
        # A counter that was reset after the latest uplink cannot have risen above this one.
        max_reset_counter = MAX_FRAME_GAP + max(now - order.reported_at, 0) / _MIN_POLL_INTERVAL_S
        is_old = (
            is_duplicate
            or uplink.frame_counter > max_reset_counter
            or report.active.receipt.version < collar.record.confirmed_version
        )
        if (is_old or order.precedes_latest(timestamp)) and not order.is_new_session(session):
            arrival = Arrival.OLD if is_old and not order.may_be_replay else Arrival.LATE
            reported_at = min(timestamp + order.clock_offset_s, order.reported_at)
        else:
            arrival = Arrival.UNORDERED
            reported_at = order.choose_next_time(timestamp, now)
            if reported_at != timestamp:
                order.reported_at = reported_at  # The next report must follow it, whatever its timestamp.
        self._log_report(collar, uplink, report.active, report.stored, position, arrival, reported_at, now)

    def _log_report(
        self,
        collar: ObservedCollar,
        uplink: Uplink,
        active: ActiveSection,
        stored: Receipt | None,
        position: Point | None,
        arrival: Arrival,
        reported_at: float,
        now: float,
    ) -> None:
        """Make the report durable if an escape can depend on it, and else keep it as a possible return."""
        order, observation = self.order, collar.observation
        is_escaping = collar.record.is_escaped or observation.unsaved_reports
        if not (active.receipt.version or (is_escaping and active.containment is Containment.NO_FENCE)):
            return
        timestamp = uplink.received_at + (
            order.clock_offset_s if arrival in (Arrival.OLD, Arrival.LATE) else 0
        )
        has_other_time = abs(reported_at - timestamp) > MAX_WEBHOOK_LATENCY_S
        fence = collar.find_fence(active.receipt.version)
        max_version = max(active.receipt.version, stored.version if stored else 0)
        may_be_lost_report = order.may_be_lost_uplink and max_version <= collar.record.version_floor
        # An escaped report is committed before its webhook succeeds, so a previous owner has saved it.
        may_be_unsaved_report = order.may_be_unsaved_uplink and active.containment is not Containment.ESCAPED
        report = structs.replace(
            build_containment_report(uplink, active, position, arrival, now),
            is_time_estimated=has_other_time and arrival is not Arrival.HIGHEST,
            reported_at=reported_at,
            may_precede_lost_return=may_be_lost_report and self._may_be_lost_replay(collar, reported_at, now),
            returns_known_since=self._find_known_returns_start(collar, uplink, now),
            is_answer=arrival in (Arrival.HIGHEST, Arrival.LATEST) and has_proven_liveness(collar),
            may_be_lost_report=may_be_lost_report or may_be_unsaved_report,
            fence_fingerprint=fence.fingerprint if fence else None,
            has_slow_clock=order.has_slow_clock(now - uplink.received_at),
            preceding_report_count=len(self.consecutive_counters) - 1 if arrival is Arrival.HIGHEST else 0,
        )
        is_near_escape = (
            arrival is not Arrival.HIGHEST and reported_at <= order.escaped_at + MAX_WEBHOOK_DELAY_S
        )
        if report.is_escaped:
            order.escaped_at = max(order.escaped_at, now)
            order.next_return_at = 0
        if report.is_escaped or is_near_escape or is_escaping:
            observation.add_unsaved_report(report)
            return
        if not report.is_inside:  # Only the first report of a version can separate two escapes.
            is_first = report.version != self.unenforced_version
            if is_delayed_walk(report) and (is_first or arrival in (Arrival.OLD, Arrival.LATE)):
                observation.add_unsaved_report(report)
            if not is_first:
                return
            self.unenforced_version = report.version
        else:
            is_latest = arrival in (Arrival.HIGHEST, Arrival.LATEST)
            # Another node can have handled the report before it.
            if not (is_latest and order.next_return_at):
                self.unchecked_return = report.digest
            if is_latest:
                order.next_return_at = int(now + MAX_WEBHOOK_DELAY_S)
        reports = {entry.digest: entry for entry in (report, *order.possible_returns)}.values()
        recent_reports = [entry for entry in reports if entry.reported_at > now - MAX_WEBHOOK_DELAY_S]
        recent_reports.sort(key=lambda entry: entry.reported_at)
        order.possible_returns = tuple(recent_reports[-_MAX_POSSIBLE_RETURN_COUNT:])

    def _find_known_returns_start(self, collar: ObservedCollar, uplink: Uplink, now: float) -> float:
        """A possible return is lost if it expires, if others displace it, or if its node crashes."""
        returns, observation = self.order.possible_returns, collar.observation
        times = [now - MAX_WEBHOOK_DELAY_S, collar.record.order_lost_at - _MIN_POLL_INTERVAL_S]
        if len(returns) == _MAX_POSSIBLE_RETURN_COUNT:
            times.append(returns[0].reported_at)
        if uplink.frame_counter + 1 != self.first_frame_counter:
            times.append(min(collar.owned_since, observation.first_arrived_at or now) - _MIN_POLL_INTERVAL_S)
        return max(times)

    def _may_be_lost_replay(self, collar: ObservedCollar, reported_at: float, now: float) -> bool:
        """Return whether no live uplink, which would expose a replay, is known since a restore."""
        return (
            collar.record.order_lost_at > 0
            and reported_at < self.live_since
            and now - collar.observation.first_arrived_at < MIN_RESTART_DURATION_S
        )

    def _accept_after_reset(self, collar: ObservedCollar, report: Report, now: float) -> bool:
        """Return whether to show a report that is from a counter reset or from a replay."""
        record = collar.record
        order = self.order
        active = report.active
        shown_version = collar.observation.version or record.reported_version
        if active and active.receipt.version >= max(shown_version + 1, record.confirmed_version):
            order.provisional_until = min(order.provisional_until, int(now))  # No replay has a new version.
            return True
        if record.is_escaped and not (active and active.containment is Containment.ESCAPED):
            return False
        return now >= order.provisional_until


def _repeats_status(collar: ObservedCollar, report: Report) -> bool:
    """A short report lacks the tags and the capabilities."""
    active, stored, status = report.active, report.stored, report.status
    known_active, known_stored, known_status = collar.active, collar.stored, collar.status
    return bool(
        active
        and known_active
        and active.containment is known_active.containment
        and (active.receipt == known_active.receipt or is_repeated(active.receipt, known_active.receipt))
        and stored
        and known_stored
        and (stored == known_stored or is_repeated(stored, known_stored))
        and report.progress is NO_TRANSFER
        and not report.earlier_stored
        and status
        and known_status
        and status.has_valid_time is known_status.has_valid_time
        and status.handover is known_status.handover
        and not status.group_label
        and (status.capabilities is None or status.capabilities == collar.announced_capabilities)
    )
