"""What a collar has reported about its animal: its position, its containment and each escape."""

from msgspec import Struct

from cuesta.protocol.fence import Point
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment, HandoverState, Report

_FAULT_WINDOW_FIX_COUNT = 12  # This is one hour of idle reports.
_MAX_UNSAVED_REPORT_COUNT = 64


class Observation(Struct, gc=False):
    """None means that no report on this node has had the value, so that the stored one remains."""

    position: Point | None = None
    position_at: float | None = None
    position_sent_at: float | None = None
    battery_percent: int | None = None
    handover: HandoverState | None = None
    version: int | None = None  # This is the active version, to which `containment` belongs.
    version_reported_at: float | None = None
    stored_reported_at: float = 0.0  # A small report has either the active version or the stored one.
    containment: Containment | None = None
    first_arrived_at: float = 0.0  # The arrival time of the first report that this node has accepted
    delay_s: float = 0.0  # This is the time from the latest report's timestamp to the arrival of its webhook.
    unsaved_reports: tuple[ContainmentReport, ...] = ()
    discarded_position: Point | None = None  # This is the latest fix, if it was discarded.
    fault_score: int = 0  # The score rises with each discarded fix, and falls with each other one.

    @property
    def has_faulty_receiver(self) -> bool:
        return self.fault_score > _FAULT_WINDOW_FIX_COUNT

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
        if all(each.digest != report.digest for each in self.unsaved_reports):
            reports = [*self.unsaved_reports, report]
            # In a long database outage, only the first and the last report of a run are kept.
            is_in_run = len({each.containment for each in reports[-3:]}) == 1
            if len(reports) > _MAX_UNSAVED_REPORT_COUNT and is_in_run:
                del reports[-2]
            self.unsaved_reports = tuple(reports)

    def remove_saved_reports(self, reports: tuple[ContainmentReport, ...]) -> None:
        self.unsaved_reports = tuple(each for each in self.unsaved_reports if each not in reports)
