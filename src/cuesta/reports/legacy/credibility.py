"""Recognises random payloads that decode as a report.

LoRaWAN does not authenticate a payload with the application's session key, so a network server with a wrong
one delivers random bytes. About one in 100 of those is a well-formed report.
"""

from cuesta.lorawan.events import Uplink
from cuesta.protocol.fragment import PORT
from cuesta.protocol.records import CollarRecord
from cuesta.protocol.report import Report
from cuesta.reports.legacy.uplink_order import UplinkOrder

# The score rises with each malformed payload and falls with each other one. A new session raises 0 to 1.
_MAX_SCORE = 3


def filter_latest_report(
    order: UplinkOrder, record: CollarRecord, uplink: Uplink, report: Report | None, is_new_session: bool
) -> Report | None:
    """Return the credible part of the report of an uplink that `order` has just accepted."""
    if is_new_session:
        order.malformed_score = max(order.malformed_score, 1)
    if report is None:
        order.malformed_score = min(order.malformed_score + (uplink.port == PORT), _MAX_SCORE)
    elif order.malformed_score:
        credible_report = filter_report(order, record, report)
        order.malformed_score = 0 if credible_report is report else order.malformed_score - 1
        return credible_report
    return report


def filter_report(order: UplinkOrder, record: CollarRecord, report: Report) -> Report | None:
    score = order.malformed_score
    if not score or _names_known_version(record, report):
        return report
    if score > 1:
        return None
    # One malformed payload or a new session must neither delay a fence nor hide an escape.
    if report.active:
        may_be_foreign = record.may_be_ahead_of_backup or not record.confirmed_version
        is_credible = may_be_foreign or report.active.receipt.version <= record.last_version
    else:
        is_credible = report.status is not None  # Only one in 15,000 random payloads is an announcement.
    return report if is_credible else Report(progress=report.progress)


def _names_known_version(record: CollarRecord, report: Report) -> bool:
    versions = {record.confirmed_version, record.stored_version, record.reported_version}
    versions.update(move.version for move in record.assignments + record.superseded)
    if report.active:
        return report.active.receipt.version in {0, *versions}
    return report.stored is not None and report.stored.version in versions - {0}
