"""The uplink report of protocols 1 and 2. A section is absent (None) only for lack of space."""

from enum import IntEnum
from functools import lru_cache

from msgspec import Struct

from cuesta.protocol.bits import SMALL_VERSION_BITS, BitReader, BitWriter, DecodeError
from cuesta.protocol.capabilities import CAPABILITY_BITS, Capabilities
from cuesta.protocol.encoding import read_point, write_point
from cuesta.protocol.fence import Point
from cuesta.protocol.fragment import Transfer, read_transfer, write_transfer
from cuesta.protocol.tags import TAG_BYTES

MAX_PROTOCOL_1_REPORT_BYTES = 29
MAX_FULL_REPORT_BYTES = 36  # The size of the largest protocol 2 report without earlier receipts.
MAX_REPORT_BYTES = 51
MAX_EARLIER_RECEIPT_COUNT = 7
MAX_OFFSET_UNITS = 2048

BATTERY_BITS = 7
_LABEL_BITS = 7
_GROUP_MARKER = 3  # In place of the handover state, this value announces the group fields.
_OFFSET_BITS = 12
_PEEKED_BYTES = 5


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


class HandoverState(IntEnum):
    NONE = 0
    OPEN = 1  # The previous fence is still open.
    STRAGGLING = 2  # Several earlier fences are still open.


class Receipt(Struct, frozen=True, gc=False):
    """A version that the collar holds, with the tag that proves it. Version 0 means none."""

    version: int = 0
    tag: bytes = bytes(TAG_BYTES)  # The tag is empty in a short report, which proves nothing.


class ActiveSection(Struct, frozen=True, gc=False):
    receipt: Receipt
    containment: Containment


class TransferSection(Struct, frozen=True, gc=False):
    state: TransferState = TransferState.IDLE
    transfer: Transfer | None = None  # None exactly when `state` is IDLE.
    bitmap: int = 0  # Bit i is set if fragment i is held.


class TelemetrySection(Struct, frozen=True, gc=False):
    position: Point | None
    battery_percent: int | None  # Only a full report of protocol 2 has it.
    # This replaces `position`. It is relative to the active fence's first corner.
    offset: Point | None = None


class StatusSection(Struct, frozen=True, gc=False):
    """Present exactly in the reports of protocol 2."""

    has_valid_time: bool
    handover: HandoverState
    capabilities: Capabilities | None = None  # Present in full reports and announcements.
    group_label: int = 0  # The label is 0 if the collar is in no group.
    has_heard_group: bool = False  # The collar has received a frame of that group since it joined or booted.


class Report(Struct, frozen=True, gc=False):
    active: ActiveSection | None = None
    progress: TransferSection | None = None
    stored: Receipt | None = None
    telemetry: TelemetrySection | None = None
    status: StatusSection | None = None
    # The receipts of the stored moves before the newest, which is `stored`.
    earlier_stored: tuple[Receipt, ...] = ()

    @property
    def is_whole_protocol_1(self) -> bool:
        """Return whether only a protocol 1 collar can have sent this report."""
        return not self.status and bool(self.active and self.progress and self.stored and self.telemetry)


NO_RECEIPT = Receipt()
NO_TRANSFER = TransferSection()
_CONTAINMENTS = tuple(Containment)
_TRANSFER_STATES = tuple(TransferState)
_HANDOVER_STATES = tuple(HandoverState)
_SHORT, _TAGGED, _FULL, _ANNOUNCEMENT = range(4)


def encode_report(report: Report) -> bytes:
    writer = BitWriter()
    if report.status:
        writer.write(0, 4)
        _write_protocol_2(writer, report, report.status)
    else:
        _write_protocol_1(writer, report)
    return writer.to_bytes()


def decode_report(payload: bytes) -> Report:
    reader = BitReader(payload)
    sections = reader.read(4)
    report = _read_protocol_1(reader, sections) if sections else _read_protocol_2(reader)
    reader.read_padding()
    return report


def peek_short_report(payload: bytes) -> tuple[int, int] | None:
    """Return the `Containment` and `TransferState` values of a report without a tag, or else None.

    This reads only the first bytes and validates nothing, so it costs a tenth as much as `decode_report`.
    """
    if len(payload) < _PEEKED_BYTES or payload[0] >> 4:
        return None
    head = int.from_bytes(payload[:_PEEKED_BYTES])
    if payload[0] >> 1 & 3 == _GROUP_MARKER:
        head <<= 2 + _LABEL_BITS + 1
    # The sections, the valid time and the handover state are followed by the kind in bits 32 and 31.
    kind, containment, has_large_version = head >> 31 & 3, head >> 29 & 3, head >> 28 & 1
    # Version 0 has no tag. After it, an idle transfer and no stored move are three further zero bits.
    if has_large_version or (kind != _SHORT and (kind == _ANNOUNCEMENT or head >> 12 & 0xFFFF)):
        return None
    return containment, head >> 26 - SMALL_VERSION_BITS & 3


def _write_protocol_1(writer: BitWriter, report: Report) -> None:
    for section in (report.active, report.progress, report.stored, report.telemetry):
        writer.write(section is not None, 1)
    if active := report.active:
        write_receipt(writer, active.receipt)
        writer.write(active.containment, 2)
    if report.progress:
        write_progress(writer, report.progress)
    if stored := report.stored:
        writer.write(stored.version > 0, 1)
        if stored.version:
            write_receipt(writer, stored)
    if telemetry := report.telemetry:
        writer.write(telemetry.position is not None, 1)
        if telemetry.position:
            write_point(writer, telemetry.position)
        writer.write(telemetry.battery_percent or 0, BATTERY_BITS)


def _read_protocol_1(reader: BitReader, sections: int) -> Report:
    return Report(
        ActiveSection(read_receipt(reader), _CONTAINMENTS[reader.read(2)]) if sections & 0b1000 else None,
        read_progress(reader) if sections & 0b0100 else None,
        (read_receipt(reader) if reader.read(1) else NO_RECEIPT) if sections & 0b0010 else None,
        _read_telemetry(reader) if sections & 0b0001 else None,
    )


def _write_protocol_2(writer: BitWriter, report: Report, status: StatusSection) -> None:
    active, progress, stored, telemetry = report.active, report.progress, report.stored, report.telemetry
    writer.write(status.has_valid_time, 1)
    if status.group_label:
        writer.write(_GROUP_MARKER, 2)
        writer.write(status.group_label, _LABEL_BITS)
        writer.write(status.has_heard_group, 1)
    writer.write(status.handover, 2)
    if not (active and progress and stored and telemetry):
        writer.write(_ANNOUNCEMENT, 2)
    else:
        kind = _FULL if status.capabilities else _TAGGED if active.receipt.tag and stored.tag else _SHORT
        writer.write(kind << 2 | active.containment, 4)
        write_small_receipt(writer, active.receipt)
        write_progress(writer, progress)
        writer.write(stored.version > 0, 1)
        if stored.version:
            write_small_receipt(writer, stored)
            if kind != _SHORT:
                writer.write(len(report.earlier_stored), 3)
                for receipt in report.earlier_stored:
                    write_small_receipt(writer, receipt)
        write_position(writer, telemetry)
        if kind == _FULL:
            writer.write(telemetry.battery_percent or 0, BATTERY_BITS)
    if status.capabilities:
        writer.write(status.capabilities.to_int(), CAPABILITY_BITS)


def _read_protocol_2(reader: BitReader) -> Report:
    status_fields = reader.read(3)
    group_fields = reader.read(_LABEL_BITS + 3) if status_fields & 3 == _GROUP_MARKER else None
    kind = reader.read(2)
    active = progress = stored = telemetry = None
    earlier_stored: tuple[Receipt, ...] = ()
    if kind != _ANNOUNCEMENT:
        containment = _CONTAINMENTS[reader.read(2)]
        is_tagged = kind != _SHORT
        active = ActiveSection(read_small_receipt(reader, is_tagged), containment)
        progress = read_progress(reader)
        stored = read_small_receipt(reader, is_tagged) if reader.read(1) else NO_RECEIPT
        if stored.version and is_tagged:
            earlier_stored = tuple(read_small_receipt(reader, is_tagged) for _ in range(reader.read(3)))
        position, offset = read_position(reader)
        telemetry = TelemetrySection(position, read_battery(reader) if kind == _FULL else None, offset)
    status = decode_status(
        status_fields, group_fields, reader.read(CAPABILITY_BITS) if kind >= _FULL else None
    )
    return Report(active, progress, stored, telemetry, status, earlier_stored)


@lru_cache(maxsize=4096)  # A fleet reports few distinct values, and its collars share the result.
def decode_status(
    status_fields: int, group_fields: int | None, capability_field: int | None
) -> StatusSection:
    """`status_fields` has the valid-time bit and the handover state, unless `group_fields` ends with that."""
    has_valid_time, handover = divmod(status_fields, 4)
    group_label = has_heard_group = 0
    if group_fields is not None:
        group_label, has_heard_group, handover = group_fields >> 3, group_fields >> 2 & 1, group_fields & 3
        if not group_label:
            raise DecodeError("group label 0 is reserved")
    if handover >= len(_HANDOVER_STATES):
        raise DecodeError(f"handover state {handover} is reserved")
    capabilities = None if capability_field is None else Capabilities.from_int(capability_field)
    return StatusSection(
        bool(has_valid_time), _HANDOVER_STATES[handover], capabilities, group_label, bool(has_heard_group)
    )


def write_receipt(writer: BitWriter, receipt: Receipt) -> None:
    writer.write_version(receipt.version)
    writer.write(int.from_bytes(receipt.tag), 8 * TAG_BYTES)


def read_receipt(reader: BitReader) -> Receipt:
    return Receipt(reader.read_version(), reader.read_bytes(TAG_BYTES))


def write_small_receipt(writer: BitWriter, receipt: Receipt) -> None:
    writer.write_small_version(receipt.version)
    if receipt.version:
        writer.write_bytes(receipt.tag)


def read_small_receipt(reader: BitReader, is_tagged: bool) -> Receipt:
    version = reader.read_small_version()
    if not version:
        return NO_RECEIPT
    return Receipt(version, reader.read_bytes(TAG_BYTES) if is_tagged else b"")


def write_progress(writer: BitWriter, progress: TransferSection) -> None:
    writer.write(progress.state, 2)
    if progress.transfer:
        write_transfer(writer, progress.transfer)
        writer.write(progress.bitmap, progress.transfer.fragment_count)


def read_progress(reader: BitReader) -> TransferSection:
    state = _TRANSFER_STATES[reader.read(2)]
    if not state:
        return NO_TRANSFER
    transfer = read_transfer(reader)
    return TransferSection(state, transfer, reader.read(transfer.fragment_count))


def write_position(writer: BitWriter, telemetry: TelemetrySection) -> None:
    writer.write(telemetry.position is not None, 1)
    if telemetry.position:
        write_point(writer, telemetry.position)
        return
    writer.write(telemetry.offset is not None, 1)
    if telemetry.offset:
        write_offset(writer, telemetry.offset)


def write_offset(writer: BitWriter, offset: Point) -> None:
    for value in offset:
        writer.write(value + MAX_OFFSET_UNITS, _OFFSET_BITS)


def read_offset(reader: BitReader) -> Point:
    return reader.read(_OFFSET_BITS) - MAX_OFFSET_UNITS, reader.read(_OFFSET_BITS) - MAX_OFFSET_UNITS


def read_position(reader: BitReader) -> tuple[Point | None, Point | None]:
    """Return an absolute position or an offset, or neither."""
    if reader.read(1):
        return read_point(reader), None
    return None, read_offset(reader) if reader.read(1) else None


def _read_telemetry(reader: BitReader) -> TelemetrySection:
    return TelemetrySection(read_point(reader) if reader.read(1) else None, read_battery(reader))


def read_battery(reader: BitReader) -> int:
    battery_percent = reader.read(BATTERY_BITS)
    if battery_percent > 100:
        raise DecodeError(f"battery_percent {battery_percent} is above 100")
    return battery_percent
