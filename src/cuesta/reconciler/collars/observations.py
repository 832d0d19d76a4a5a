"""What a collar has reported about its animal: its position, its containment and each escape."""

from msgspec import Struct

from cuesta.protocol.fence import Point
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment, HandoverState, Report

_FAULT_WINDOW_FIX_COUNT = 12  # This is one hour of idle reports.
_MAX_UNSAVED_REPORT_COUNT = 64
_INSIDE_BITMAP_BITS = 60


class Observation(Struct, gc=False):
    """None means that no report on this node has had the value, so that the stored one remains."""

    position: Point | None = None
    position_at: float | None = None
    battery_percent: int | None = None
    handover: HandoverState | None = None
    version: int | None = None  # This is the active version, to which `containment` belongs.
    version_reported_at: float | None = None
    containment: Containment | None = None
    first_arrived_at: float | None = None  # This node accepted its first report of the collar at this time.
    reported_at: float = 0.0  # The collar sent its latest report at this time. The value never decreases.
    clock_offset_s: float = 0.0  # This is `reported_at` minus the latest report's timestamp.
    delay_s: float = 0.0  # This is the time from the latest report's timestamp to the arrival of its webhook.
    last_inside: ContainmentReport | None = None  # This is the latest report that would end an escape.
    inside_bitmap: int = 0  # Bit N is set if the uplink N counters before `last_inside` was one too.
    unsaved_reports: tuple[ContainmentReport, ...] = ()
    # This is the digest of the report that was saved last, so that its copies cost no query.
    saved_digest: int = 0
    discarded_position: Point | None = None  # This is the latest fix, if it was discarded.
    fault_score: int = 0  # The score rises with each discarded fix, and falls with each other one.

    @property
    def has_faulty_receiver(self) -> bool:
        return self.fault_score > _FAULT_WINDOW_FIX_COUNT

    def count_fix(self, position: Point, is_plausible: bool) -> None:
        if not is_plausible:
            self.discarded_position = position
            self.fault_score = min(self.fault_score, _FAULT_WINDOW_FIX_COUNT) + _FAULT_WINDOW_FIX_COUNT
        elif self.fault_score:
            self.discarded_position = None
            self.fault_score -= 1

    def apply_report(self, report: Report, is_plausible: bool, reported_at: float) -> None:
        """The containment of a report that is not `is_plausible` was computed from a wrong fix."""
        if report.telemetry and report.telemetry.battery_percent is not None:
            self.battery_percent = report.telemetry.battery_percent
        if report.status:
            self.handover = report.status.handover
        if active := report.active:
            if is_plausible:
                self.containment = active.containment
            elif active.receipt.version != self.version:
                self.containment = None
            self.version = active.receipt.version
            self.version_reported_at = reported_at

    def set_last_inside(self, report: ContainmentReport) -> None:
        frame_gap = -self._get_frame_distance(report.session, report.frame_counter)
        earlier_bits = self.inside_bitmap << frame_gap if 0 < frame_gap < _INSIDE_BITMAP_BITS else 0
        self.last_inside = report
        self.inside_bitmap = (earlier_bits | 1) % (1 << _INSIDE_BITMAP_BITS)

    def is_next_inside(self, report: ContainmentReport) -> bool:
        """Return whether `report` has the frame counter directly after that of `last_inside`."""
        return self._get_frame_distance(report.session, report.frame_counter) == -1

    def record_late_inside(self, session: int, frame_counter: int) -> bool:
        """Record an inside report that is not the latest. Return False if this node already had it."""
        distance = self._get_frame_distance(session, frame_counter)
        if not 0 < distance < _INSIDE_BITMAP_BITS:
            return True
        is_new = not self.inside_bitmap >> distance & 1
        self.inside_bitmap |= 1 << distance
        return is_new

    def find_return_counter(self, session: int, frame_counter: int) -> int | None:
        """Return the counter of the first inside report after `frame_counter` that this node has received."""
        distance = self._get_frame_distance(session, frame_counter)
        if not 0 < distance <= _INSIDE_BITMAP_BITS:
            return None
        return frame_counter + distance + 1 - (self.inside_bitmap % (1 << distance)).bit_length()

    def _get_frame_distance(self, session: int, frame_counter: int) -> int:
        """Return by how much the counter of `last_inside` exceeds `frame_counter`; 0 in another session."""
        inside = self.last_inside
        return inside.frame_counter - frame_counter if inside and inside.session == session else 0

    def add_unsaved_report(self, report: ContainmentReport) -> None:
        """Keep `report` until it is saved, with the inside report that separates it from earlier escapes."""
        if report.digest != self.saved_digest:
            reports = {each.digest: each for each in self.list_reports()}
            reports.setdefault(report.digest, report)
            unsaved_reports = list(reports.values())
            # In a long database outage, the start of the first escape and the latest reports are kept.
            del unsaved_reports[_MAX_UNSAVED_REPORT_COUNT // 2 : -_MAX_UNSAVED_REPORT_COUNT // 2]
            self.unsaved_reports = tuple(unsaved_reports)

    def list_reports(self) -> tuple[ContainmentReport, ...]:
        return (self.last_inside, *self.unsaved_reports) if self.last_inside else self.unsaved_reports

    def remove_saved_reports(self, reports: tuple[ContainmentReport, ...]) -> None:
        self.unsaved_reports = tuple(each for each in self.unsaved_reports if each not in reports)
        self.saved_digest = reports[-1].digest
