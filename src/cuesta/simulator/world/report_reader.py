"""Reads what one collar's reports acknowledge and say of its animal, for the history."""

from typing import NamedTuple

from cuesta.checker.containment import observations
from cuesta.checker.events import UplinkFlag
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Point
from cuesta.protocol.report import Containment, TransferSection, TransferState, decode_report
from cuesta.protocol.v3 import report_codec
from cuesta.protocol.v3.collar import MOTIONLESS_LIMIT_S, Protocol3Collar
from cuesta.protocol.v3.report import ESCAPE_COUNT_MODULUS, REPORT_PORT
from cuesta.simulator.world.animal_monitor import CONTAINMENT_NAMES
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.messages import ReportedRecords, ReportedState


class ReportReading(NamedTuple):
    state: ReportedState | None = None
    flags: UplinkFlag = UplinkFlag(0)


class ReportReader:
    """Numbers the runs of reports that have equal containment and, in protocol 3, an equal escape count."""

    def __init__(self) -> None:
        self._run: tuple[observations.Containment, int | None] | None = None
        self._run_number = 0
        self._escape_count = 0  # Unlike the count in a report, it does not wrap.

    def read_report(self, payload: ApplicationPayload) -> ReportReading:
        read_data = self._read_protocol_3 if payload.port == REPORT_PORT else self._read_protocol_1_or_2
        return read_data(payload.data)

    def read_faulty_payload(self, data: bytes) -> ReportReading:
        """Read the containment that forged or random `data` of protocol 1 or 2 claims, in its own run."""
        try:
            active = decode_report(data).active
        except DecodeError:
            return ReportReading()
        if active is None:
            return ReportReading()
        self._run, self._run_number = None, self._run_number + 1
        containment = CONTAINMENT_NAMES[active.containment]
        return ReportReading(ReportedState(0, 0, containment, self._run_number, is_faulty=True))

    def _read_protocol_1_or_2(self, data: bytes) -> ReportReading:
        report = decode_report(data)
        active, stored = report.active, report.stored
        state = ReportedState(
            confirmed_version=active.receipt.version if active and active.receipt.tag else 0,
            stored_version=stored.version if stored and stored.tag else 0,
        )
        if active and active.receipt.version:  # A collar without a version says nothing of its animal.
            state = self._add_containment(state, active.containment, escape_count=None)
        return ReportReading(state, _build_flags(_is_receiving(report.progress)))

    def _read_protocol_3(self, data: bytes) -> ReportReading:
        report = report_codec.decode_report(data)
        active, stored = report.active_receipt, report.stored_receipt
        state = ReportedState(active.version if active else 0, stored.version if stored else 0)
        if report.escape_count is not None:
            self._escape_count += (report.escape_count - self._escape_count) % ESCAPE_COUNT_MODULUS
        if report.containment is not None and report.active_version != 0:
            state = self._add_containment(state, report.containment, self._escape_count)
        return ReportReading(
            state, _build_flags(_is_receiving(report.progress) or bool(report.group_progress))
        )

    def _add_containment(
        self, state: ReportedState, containment: Containment, escape_count: int | None
    ) -> ReportedState:
        run = CONTAINMENT_NAMES[containment], escape_count
        self._run_number += run != self._run
        self._run = run
        return state._replace(containment=run[0], run_number=self._run_number, escape_count=escape_count)


def read_records(collar: Collar, data: bytes, fix: Point, time_s: float, epoch: float) -> ReportedRecords:
    """`data` is the report that `collar` has just built from `fix`. The values are not decoded from it."""
    if not isinstance(collar, Protocol3Collar):
        telemetry = decode_report(data).telemetry
        return ReportedRecords(
            time_s, fix if telemetry and (telemetry.position or telemetry.offset) else None
        )
    report, stimuli, since = (
        report_codec.decode_report(data),
        collar.secure_state.stimuli,
        collar.motionless_since,
    )
    return ReportedRecords(
        time_s,
        fix if report.position or report.offset else None,
        (stimuli.cue_count, stimuli.pulse_count) if report.stimuli else None,
        since is not None and epoch + time_s - since >= MOTIONLESS_LIMIT_S,
        collar.is_pulse_limit_reached,
    )


def _is_receiving(progress: TransferSection | None) -> bool:
    return progress is not None and progress.state is TransferState.RECEIVING


def _build_flags(is_half_received: bool) -> UplinkFlag:
    return UplinkFlag.REPORT | UplinkFlag.HALF_RECEIVED if is_half_received else UplinkFlag.REPORT
