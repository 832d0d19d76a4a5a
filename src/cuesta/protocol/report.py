"""The collar's uplink report: four self-contained sections, each absent (None) only for lack of space."""

from enum import IntEnum

from msgspec import Struct

from cuesta.protocol.bits import BitReader, BitWriter, DecodeError
from cuesta.protocol.encoding import read_point, write_point
from cuesta.protocol.fence import Point
from cuesta.protocol.fragment import Transfer, read_transfer, write_transfer
from cuesta.protocol.tags import TAG_BYTES

MAX_REPORT_BYTES = 29

_BATTERY_BITS = 7


class Containment(IntEnum):
    NO_FENCE = 0
    NOT_ENTERED = 1  # The animal has not yet been inside this fence, and gets no stimulus.
    CONTAINED = 2
    ESCAPED = 3


class TransferState(IntEnum):
    IDLE = 0
    RECEIVING = 1
    DELTA_FAILED = 2  # A reference or delta had no base, or failed its checksum.
    CHECKSUM_FAILED = 3  # A full encoding was malformed, or failed its checksum.


class Receipt(Struct, frozen=True, gc=False):
    """A version that the collar holds, with the tag that proves it. Version 0 means none."""

    version: int = 0
    tag: bytes = bytes(TAG_BYTES)


class ActiveSection(Struct, frozen=True, gc=False):
    receipt: Receipt
    containment: Containment


class TransferSection(Struct, frozen=True, gc=False):
    state: TransferState = TransferState.IDLE
    transfer: Transfer | None = None  # None exactly when `state` is IDLE.
    bitmap: int = 0  # Bit i is set if fragment i is held.


class TelemetrySection(Struct, frozen=True, gc=False):
    position: Point | None
    battery_percent: int


class Report(Struct, frozen=True, gc=False):
    active: ActiveSection | None = None
    progress: TransferSection | None = None
    stored: Receipt | None = None
    telemetry: TelemetrySection | None = None


NO_RECEIPT = Receipt()
NO_TRANSFER = TransferSection()
_CONTAINMENTS = tuple(Containment)
_TRANSFER_STATES = tuple(TransferState)


def encode_report(report: Report) -> bytes:
    writer = BitWriter()
    for section in (report.active, report.progress, report.stored, report.telemetry):
        writer.write(section is not None, 1)
    if active := report.active:
        _write_receipt(writer, active.receipt)
        writer.write(active.containment, 2)
    if progress := report.progress:
        writer.write(progress.state, 2)
        if progress.transfer:
            write_transfer(writer, progress.transfer)
            writer.write(progress.bitmap, progress.transfer.fragment_count)
    if stored := report.stored:
        writer.write(stored.version > 0, 1)
        if stored.version:
            _write_receipt(writer, stored)
    if telemetry := report.telemetry:
        writer.write(telemetry.position is not None, 1)
        if telemetry.position:
            write_point(writer, telemetry.position)
        writer.write(telemetry.battery_percent, _BATTERY_BITS)
    return writer.to_bytes()


def decode_report(payload: bytes) -> Report:
    reader = BitReader(payload)
    sections = reader.read(4)
    if not sections:
        raise DecodeError("report has no section")
    report = Report(
        ActiveSection(_read_receipt(reader), _CONTAINMENTS[reader.read(2)]) if sections & 0b1000 else None,
        _read_progress(reader) if sections & 0b0100 else None,
        (_read_receipt(reader) if reader.read(1) else NO_RECEIPT) if sections & 0b0010 else None,
        _read_telemetry(reader) if sections & 0b0001 else None,
    )
    reader.read_padding()
    return report


def _write_receipt(writer: BitWriter, receipt: Receipt) -> None:
    writer.write_version(receipt.version)
    writer.write(int.from_bytes(receipt.tag), 8 * TAG_BYTES)


def _read_receipt(reader: BitReader) -> Receipt:
    return Receipt(reader.read_version(), reader.read(8 * TAG_BYTES).to_bytes(TAG_BYTES))


def _read_progress(reader: BitReader) -> TransferSection:
    state = _TRANSFER_STATES[reader.read(2)]
    if not state:
        return NO_TRANSFER
    transfer = read_transfer(reader)
    return TransferSection(state, transfer, reader.read(transfer.fragment_count))


def _read_telemetry(reader: BitReader) -> TelemetrySection:
    position = read_point(reader) if reader.read(1) else None
    battery_percent = reader.read(_BATTERY_BITS)
    if battery_percent > 100:
        raise DecodeError(f"battery_percent {battery_percent} is above 100")
    return TelemetrySection(position, battery_percent)
