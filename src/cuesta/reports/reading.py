"""Reads the receipts and the containment in an uplink, without any state of its collar."""

from collections.abc import Iterable
from functools import lru_cache
from zlib import crc32

from cuesta.lorawan.events import Uplink
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fence import Point
from cuesta.protocol.fragment import PORT
from cuesta.protocol.idle_reports import decode_idle_report
from cuesta.protocol.records import Arrival, ContainmentReport, ReceiptClaim
from cuesta.protocol.report import ActiveSection, Receipt, Report, decode_report
from cuesta.protocol.tags import ReceiptKind
from cuesta.protocol.v3 import report_codec
from cuesta.protocol.v3.report import REPORT_PORT
from cuesta.reports.authenticated.sections import convert_report

FINGERPRINT_BYTES = 4
# The gateways' copies of an uplink arrive within milliseconds of each other.
_decode_report = lru_cache(maxsize=256)(decode_report)


def read_report(uplink: Uplink) -> Report | None:
    if uplink.port != PORT:
        return None
    try:
        return decode_idle_report(uplink.payload) or _decode_report(uplink.payload)
    except DecodeError:
        return None


def peek_report(uplink: Uplink) -> Report | None:
    """Return a report of any protocol without its key. In protocol 3, nothing of it is verified."""
    if uplink.port != REPORT_PORT:
        return read_report(uplink)
    try:
        return convert_report(report_codec.decode_report(uplink.payload))
    except DecodeError:
        return None


def compute_fingerprint(uplink: Uplink) -> bytes:
    """Return a value that is equal for all copies and duplicates of `uplink`."""
    session = crc32(uplink.session_id.encode())
    return crc32(uplink.payload, session ^ uplink.frame_counter).to_bytes(FINGERPRINT_BYTES)


def list_receipts(
    report: Report, confirmed_version: int = 0, stored_version: int = 0
) -> list[tuple[ReceiptKind, Receipt]]:
    """Return the acknowledgements in `report`, except those of `confirmed_version` and `stored_version`."""
    receipts = []
    if (
        (active := report.active)
        and active.receipt.tag
        and active.receipt.version not in (0, confirmed_version)
    ):
        receipts.append((ReceiptKind.CONFIRMED, active.receipt))
    if (stored := report.stored) and stored.tag and stored.version not in (0, stored_version):
        receipts.append((ReceiptKind.STORED, stored))
    for receipt in report.earlier_stored:
        receipts.append((ReceiptKind.STORED, receipt))
    return receipts


def is_repeated(receipt: Receipt, earlier: Receipt) -> bool:
    """Return whether a short report repeats the version of an earlier receipt, whose tag still counts."""
    return not receipt.tag and receipt.version == earlier.version


def build_claims(
    uplink: Uplink, receipts: Iterable[tuple[ReceiptKind, Receipt]], received_at: float, **flags: bool
) -> list[ReceiptClaim]:
    """`flags` are the optional fields of `ReceiptClaim`."""
    gateway_ids = tuple(reception.gateway_id for reception in uplink.receptions)
    return [
        ReceiptClaim(uplink.dev_eui, kind, receipt.version, receipt.tag, received_at, gateway_ids, **flags)
        for kind, receipt in receipts
    ]


def build_containment_report(
    uplink: Uplink, active: ActiveSection, position: Point | None, arrival: Arrival, now: float
) -> ContainmentReport:
    """Return a report whose time is the timestamp of `uplink`."""
    session = crc32(uplink.session_id.encode())
    return ContainmentReport(
        digest=crc32(uplink.payload, session) << 31 ^ uplink.frame_counter,
        session=session,
        frame_counter=uplink.frame_counter,
        is_time_estimated=False,
        reported_at=uplink.received_at,
        version=active.receipt.version,
        containment=active.containment,
        position=position,
        arrival=arrival,
        timestamp=uplink.received_at,
        arrived_at=now,
    )
