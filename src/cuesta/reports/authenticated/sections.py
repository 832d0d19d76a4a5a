"""Converts a protocol 3 report to the sections that the reports of all protocols share."""

from functools import lru_cache

from cuesta.protocol.report import (
    NO_RECEIPT,
    ActiveSection,
    Containment,
    Receipt,
    Report,
    StatusSection,
    TelemetrySection,
)
from cuesta.protocol.v3.report import Condition, Protocol3Report


def convert_report(report: Protocol3Report, known_containment: Containment | None = None) -> Report:
    """An untagged report has a receipt without a containment, which then has no meaning."""
    active = stored = telemetry = None
    containment = known_containment if report.containment is None else report.containment
    if report.active_version is not None and containment is not None:
        active = ActiveSection(report.active_receipt or _build_receipt(report.active_version), containment)
    elif report.active_receipt:
        active = ActiveSection(report.active_receipt, Containment.NOT_ENTERED)
    if report.stored_receipt or report.stored_version is not None:
        stored = report.stored_receipt or _build_receipt(report.stored_version)
    if report.position or report.offset or report.battery_percent is not None:
        telemetry = TelemetrySection(report.position, report.battery_percent, report.offset)
    status = _convert_condition(report.condition) if report.condition else None
    return Report(active, report.progress, stored, telemetry, status, report.earlier_receipts)


def _build_receipt(version: int | None) -> Receipt:
    return Receipt(version, b"") if version else NO_RECEIPT


@lru_cache(maxsize=4096)
def _convert_condition(condition: Condition) -> StatusSection:
    return StatusSection(
        condition.has_valid_time, condition.handover, None, condition.group_label, condition.has_heard_group
    )
