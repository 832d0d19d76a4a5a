"""What a collar has reported about its animal: its position, its containment and each escape."""

from operator import attrgetter

from msgspec import Struct, structs

from cuesta.domain.timestamps import MAX_WEBHOOK_DELAY_S, MAX_WEBHOOK_LATENCY_S
from cuesta.protocol.fence import Point
from cuesta.protocol.records import CollarDetails, ContainmentReport
from cuesta.protocol.report import Containment, HandoverState, Report
from cuesta.protocol.v3.report import Protocol3Report

_FAULT_WINDOW_FIX_COUNT = 12  # One hour of idle reports.
_MAX_UNSAVED_REPORT_COUNT = 64
_get_run_key = attrgetter("containment", "escape_count", "change_lag")


class Observation(Struct, gc=False):
    """None means that no report on this node has had the value, so that the stored one remains."""

    position: Point | None = None
    position_at: float | None = None
    position_sent_at: float | None = None
    battery_percent: int | None = None
    handover: HandoverState | None = None
    version: int | None = None  # The active version, to which `containment` belongs.
    version_reported_at: float | None = None
    stored_reported_at: float = 0.0  # A small report has either the active version or the stored one.
    containment: Containment | None = None
    first_arrived_at: float = 0.0  # The arrival time of the first report that this node has accepted
    details: CollarDetails = CollarDetails()
    delay_s: float = 0.0  # The time from the latest report's timestamp to the arrival of its webhook.
    unsaved_reports: tuple[ContainmentReport, ...] = ()
    discarded_position: Point | None = None  # The latest fix, if it was discarded.
    fault_score: int = 0  # The score rises with each discarded fix, and falls with each other one.

    @property
    def has_faulty_receiver(self) -> bool:
        return self.fault_score > _FAULT_WINDOW_FIX_COUNT

    def estimate_earliest_time(self, timestamp: float, now: float, may_show_loss: bool = False) -> float:
        """Return a time at or after which the latest report was sent, and record its `delay_s`."""
        earliest_time = timestamp if timestamp < now else now
        previous_delay_s, self.delay_s = self.delay_s, now - earliest_time
        # The timestamps of a wrong clock all have the same delay. An old duplicate has its own.
        # A backlog looks the same for an hour, which must not hide a lost fence.
        is_steady = abs(self.delay_s - previous_delay_s) <= MAX_WEBHOOK_LATENCY_S
        return now if is_steady and (self.delay_s > MAX_WEBHOOK_DELAY_S or may_show_loss) else earliest_time

    def apply_details(self, report: Protocol3Report) -> None:
        changes: dict[str, int] = {}
        if version := report.firmware_version:
            changes["firmware_version"] = int.from_bytes(structs.astuple(version))
        if condition := report.condition:
            changes["is_pulse_limit_reached"] = condition.is_pulse_limit_reached
            changes["is_motionless"] = condition.is_motionless
        if report.public_key_id is not None:
            changes["public_key_id"] = report.public_key_id
        self.details = structs.replace(self.details, **changes)

    def apply_fix(self, position: Point, is_plausible: bool, seen_at: float, sent_at: float) -> None:
        if not is_plausible:
            self.discarded_position = position
            self.fault_score = min(self.fault_score, _FAULT_WINDOW_FIX_COUNT) + _FAULT_WINDOW_FIX_COUNT
            return
        self.position = position
        self.position_at = seen_at
        self.position_sent_at = sent_at
        if self.fault_score:
            self.discarded_position = None
            self.fault_score -= 1

    def apply_report(self, report: Report, is_plausible: bool, reported_at: float) -> None:
        """The containment of a report that is not `is_plausible` was computed from a wrong fix."""
        if report.telemetry and report.telemetry.battery_percent is not None:
            self.battery_percent = report.telemetry.battery_percent
        if report.status:
            self.handover = report.status.handover
        elif report.active and report.active.receipt.version != self.version:
            self.handover = None  # A small report does not say which fences the activation has left open.
        if report.stored:
            self.stored_reported_at = reported_at
        if active := report.active:
            if is_plausible:
                self.containment = active.containment
            elif active.receipt.version != self.version:
                self.containment = None
            self.version = active.receipt.version
            self.version_reported_at = reported_at

    def add_unsaved_report(self, report: ContainmentReport) -> None:
        if all(entry.digest != report.digest for entry in self.unsaved_reports):
            reports = [*self.unsaved_reports, report]
            # In a long database outage, only the first and the last report of a run are kept.
            is_in_run = len(set(map(_get_run_key, reports[-3:]))) == 1
            if len(reports) > _MAX_UNSAVED_REPORT_COUNT and is_in_run:
                del reports[-2]
            self.unsaved_reports = tuple(reports)

    def remove_saved_reports(self, reports: tuple[ContainmentReport, ...]) -> None:
        self.unsaved_reports = tuple(entry for entry in self.unsaved_reports if entry not in reports)
