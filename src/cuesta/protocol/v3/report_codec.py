"""The wire format of protocol 3 reports, and their authentication."""

import hmac
from collections.abc import Container, Iterable
from typing import Any, assert_never

from msgspec import structs

from cuesta.protocol.bits import LONG_VERSION_BITS, BitReader, BitWriter, DecodeError
from cuesta.protocol.capabilities import CAPABILITY_BITS, PROTOCOL_3_BIT, Capabilities
from cuesta.protocol.encoding import encode_point
from cuesta.protocol.fence import HALF_TURN, MAX_LATITUDE, Point
from cuesta.protocol.report import (
    BATTERY_BITS,
    NO_TRANSFER,
    Containment,
    Receipt,
    TelemetrySection,
    read_battery,
    read_offset,
    read_position,
    read_progress,
    read_receipt,
    read_small_receipt,
    write_offset,
    write_position,
    write_progress,
    write_receipt,
    write_small_receipt,
)
from cuesta.protocol.tags import TAG_BYTES, ReceiptKind, apply_receipt_mask, compute_report_tag
from cuesta.protocol.v3.group_frames import MESSAGE_ID_BITS
from cuesta.protocol.v3.report import (
    CONDITION_BITS,
    DETAILS,
    DIGEST_BITS,
    PARTIAL_POSITION_FORMATS,
    UNTAGGED_FORMATS,
    Condition,
    FirmwareVersion,
    Format,
    GroupProgress,
    Protocol3Report,
    Stimuli,
)

_LOW_BITS = 16  # A report has this many low bits of its counter, and a partial position of each half.
_LOW_MODULUS = 1 << _LOW_BITS
_AREA_SHIFT = 13
_AREA_BITS = 13, 12
_POINT_BIASES = HALF_TURN, MAX_LATITUDE
_FIELD_ID_BITS = 4
_PREFIXED_FORMATS = Format.BRIEF, Format.ENFORCEMENT, Format.WHOLE  # Their prefixes are 1, 01 and 001.
_DETAIL_BITS = dict(zip(DETAILS, (_LOW_BITS + BATTERY_BITS, CAPABILITY_BITS, 24, 32, 32, 16), strict=True))
_CONTAINMENTS = tuple(Containment)


class AuthenticationError(DecodeError):
    """A report's tag is wrong for the key, the counter and the position that the receiver assumes."""


def seal_report(report: Protocol3Report, key: bytes, dev_eui: str) -> bytes:
    """Return the payload of `report`. Of the details, a whole report gets all that are not None."""
    report = _apply_receipt_masks(report, key, dev_eui)
    writer = BitWriter()
    if report.format in _PREFIXED_FORMATS:
        writer.write(1, 1 + _PREFIXED_FORMATS.index(report.format))
    else:
        writer.write(report.format, len(_PREFIXED_FORMATS) + _FIELD_ID_BITS)
    if report.format in UNTAGGED_FORMATS:
        _write_content(writer, report.format, report)
        return writer.to_bytes()
    assert report.counter is not None
    writer.write(report.counter % _LOW_MODULUS, _LOW_BITS)
    _write_content(writer, report.format, report)
    content = writer.to_bytes()
    return content + _compute_tag(report, content, key, dev_eui)


def select_fitting_details(
    report: Protocol3Report, details: Container[Format], max_bytes: int
) -> list[Format]:
    """Return each of `details`, by id, that still fits the whole `report`, which has none yet."""
    writer = BitWriter()
    _write_whole_report(writer, report)
    head_bits = len(_PREFIXED_FORMATS) + _LOW_BITS
    free_bits = 8 * (max_bytes - TAG_BYTES) - head_bits - writer.bit_count - len(DETAILS)
    selected = []
    for detail, bit_count in _DETAIL_BITS.items():
        if detail in details and bit_count <= free_bits:
            selected.append(detail)
            free_bits -= bit_count
    return selected


def decode_report(payload: bytes) -> Protocol3Report:
    """Decode `payload` without authenticating it, or raise `DecodeError`."""
    reader = BitReader(payload)
    report_format = _read_format(reader)
    values: dict[str, Any] = {"format": report_format}
    if report_format not in UNTAGGED_FORMATS:
        reader = BitReader(payload[:-TAG_BYTES])
        _read_format(reader)
        values["counter"] = reader.read(_LOW_BITS)
    _read_content(reader, report_format, values)
    reader.read_padding()
    return Protocol3Report(**values)


def authenticate_report(
    payload: bytes,
    key: bytes,
    dev_eui: str,
    known_counter: int = 0,
    nearby_points: Iterable[Point] = (),
) -> Protocol3Report:
    """Decode `payload`, complete its counter and position, verify its tag, and unmask its receipts.

    The counter can be up to 32,768 above or below `known_counter`. A partial position needs one of
    `nearby_points` to be within 0.32 degrees. An untagged report is returned with the counter None.
    """
    report = decode_report(payload)
    if report.counter is None:
        return _apply_receipt_masks(report, key, dev_eui)
    if report.battery_percent is None:
        report = structs.replace(report, counter=complete_counter(report.counter, known_counter))
    candidates = [report]
    if report.format in PARTIAL_POSITION_FORMATS and (position := report.position):
        low_bits = position[0] + HALF_TURN, position[1] + MAX_LATITUDE
        positions = dict.fromkeys(complete_position(*low_bits, point) for point in nearby_points)
        candidates = [structs.replace(report, position=position) for position in positions]
    for candidate in candidates:
        expected_tag = _compute_tag(candidate, payload[:-TAG_BYTES], key, dev_eui)
        if hmac.compare_digest(expected_tag, payload[-TAG_BYTES:]):
            return _apply_receipt_masks(candidate, key, dev_eui)
    raise AuthenticationError(f"report with counter {report.counter} has a wrong tag")


def find_area(position: Point) -> Point:
    """Return the center of the square that the area field names."""
    longitude, latitude = (
        ((value + bias) >> _AREA_SHIFT << _AREA_SHIFT) + (1 << _AREA_SHIFT - 1) - bias
        for value, bias in zip(position, _POINT_BIASES, strict=True)
    )
    return longitude, latitude


def _complete_value(value: int, reference: int, limit: int) -> int:
    """Return the number below `limit` that has the low bits of `value` and is nearest to `reference`."""
    nearest = reference + (value - reference + _LOW_MODULUS // 2) % _LOW_MODULUS - _LOW_MODULUS // 2
    return nearest + _LOW_MODULUS * ((nearest < 0) - (nearest >= limit))


def complete_counter(low_bits: int, known_counter: int) -> int:
    return _complete_value(low_bits, known_counter, 1 << 32)


def complete_position(longitude_bits: int, latitude_bits: int, nearby_point: Point) -> Point:
    return (
        _complete_value(longitude_bits, nearby_point[0] + HALF_TURN, 2 * HALF_TURN + 1) - HALF_TURN,
        _complete_value(latitude_bits, nearby_point[1] + MAX_LATITUDE, 2 * MAX_LATITUDE + 1) - MAX_LATITUDE,
    )


def _compute_tag(report: Protocol3Report, content: bytes, key: bytes, dev_eui: str) -> bytes:
    assert report.counter is not None
    if report.format in PARTIAL_POSITION_FORMATS and report.position:
        content += encode_point(report.position)
    return compute_report_tag(key, dev_eui, report.counter, content)


def _apply_receipt_masks(report: Protocol3Report, key: bytes, dev_eui: str) -> Protocol3Report:
    active, stored = report.active_receipt, report.stored_receipt
    if not (active or stored):
        return report

    def apply_mask(receipt: Receipt, kind: ReceiptKind = ReceiptKind.STORED) -> Receipt:
        return Receipt(receipt.version, apply_receipt_mask(kind, key, dev_eui, receipt.version, receipt.tag))

    return structs.replace(
        report,
        active_receipt=active and apply_mask(active, ReceiptKind.CONFIRMED),
        stored_receipt=stored and apply_mask(stored),
        earlier_receipts=tuple(map(apply_mask, report.earlier_receipts)),
    )


def _read_format(reader: BitReader) -> Format:
    for report_format in _PREFIXED_FORMATS:
        if reader.read(1):
            return report_format
    field_id = reader.read(_FIELD_ID_BITS)
    if field_id > Format.WIDE_BRIEF:
        raise DecodeError(f"field id {field_id} is reserved")
    return Format(field_id)


def _write_content(writer: BitWriter, content: Format, report: Any) -> None:  # noqa: C901
    """`report` is a `Protocol3Report` with every value that `content` needs."""
    match content:
        case Format.BRIEF:
            writer.write(report.status_digest, DIGEST_BITS)
            write_offset(writer, report.offset)
        case Format.WIDE_BRIEF:
            writer.write(report.status_digest << 2 | report.containment, DIGEST_BITS + 2)
            _write_content(writer, Format.POSITION, report)
        case Format.WHOLE:
            _write_whole_report(writer, report)
        case Format.ENFORCEMENT:
            writer.write(report.containment << 8 | report.escape_count, 10)
            writer.write(report.active_version, LONG_VERSION_BITS)
        case Format.GROUP_PROGRESS:
            writer.write(report.status_digest, DIGEST_BITS)
            _write_group_progress(writer, report.group_progress)
        case Format.CONDITION:
            writer.write(report.condition.to_int(), CONDITION_BITS)
        case Format.STORED_VERSION:
            writer.write(report.stored_version, LONG_VERSION_BITS)
        case Format.POSITION:
            for value, bias in zip(report.position, _POINT_BIASES, strict=True):
                writer.write((value + bias) % _LOW_MODULUS, _LOW_BITS)
        case Format.AREA:
            for value, bias, width in zip(report.area, _POINT_BIASES, _AREA_BITS, strict=True):
                writer.write(value + bias >> _AREA_SHIFT, width)
        case Format.EPOCH:
            writer.write(report.counter >> _LOW_BITS, _LOW_BITS)
            writer.write(report.battery_percent, BATTERY_BITS)
        case Format.CAPABILITIES:
            writer.write(report.capabilities.to_int() & ~PROTOCOL_3_BIT, CAPABILITY_BITS)
        case Format.FIRMWARE:
            writer.write_bytes(bytes(structs.astuple(report.firmware_version)))
        case Format.STIMULI:
            writer.write(report.stimuli.cue_count, 18)
            writer.write(report.stimuli.pulse_count, 14)
        case Format.COMMAND_COUNTER:
            writer.write(report.command_counter, 32)
        case Format.PUBLIC_KEY_ID:
            writer.write(report.public_key_id, 16)
        case Format.ACTIVE_RECEIPT:
            write_receipt(writer, report.active_receipt)
        case Format.STORED_RECEIPT:
            write_receipt(writer, report.stored_receipt)
        case Format.PROGRESS:
            write_progress(writer, report.progress)
        case _:
            assert_never(content)


def _read_content(reader: BitReader, content: Format, values: dict[str, Any]) -> None:  # noqa: C901
    """Add the arguments of `Protocol3Report` that `content` has to `values`."""
    match content:
        case Format.BRIEF:
            values.update(status_digest=reader.read(DIGEST_BITS), offset=read_offset(reader))
            values.update(containment=Containment.CONTAINED, progress=NO_TRANSFER)
        case Format.WIDE_BRIEF:
            values.update(status_digest=reader.read(DIGEST_BITS), containment=_CONTAINMENTS[reader.read(2)])
            values["progress"] = NO_TRANSFER
            _read_content(reader, Format.POSITION, values)
        case Format.WHOLE:
            _read_whole_report(reader, values)
        case Format.ENFORCEMENT:
            values.update(containment=_CONTAINMENTS[reader.read(2)], escape_count=reader.read(8))
            values["active_version"] = reader.read(LONG_VERSION_BITS)
        case Format.GROUP_PROGRESS:
            values.update(status_digest=reader.read(DIGEST_BITS), group_progress=_read_group_progress(reader))
            values["progress"] = NO_TRANSFER
        case Format.CONDITION:
            values["condition"] = Condition.from_int(reader.read(CONDITION_BITS))
        case Format.STORED_VERSION:
            values["stored_version"] = reader.read(LONG_VERSION_BITS)
        case Format.POSITION:
            values["position"] = tuple(reader.read(_LOW_BITS) - bias for bias in _POINT_BIASES)
        case Format.AREA:
            longitude, latitude = (reader.read(width) << _AREA_SHIFT for width in _AREA_BITS)
            values["area"] = find_area((longitude - HALF_TURN, latitude - MAX_LATITUDE))
        case Format.EPOCH:
            values["counter"] |= reader.read(_LOW_BITS) << _LOW_BITS
            values["battery_percent"] = read_battery(reader)
        case Format.CAPABILITIES:
            values["capabilities"] = Capabilities.from_int(reader.read(CAPABILITY_BITS) | PROTOCOL_3_BIT)
        case Format.FIRMWARE:
            values["firmware_version"] = FirmwareVersion(*reader.read_bytes(3))
        case Format.STIMULI:
            values["stimuli"] = Stimuli(reader.read(18), reader.read(14))
        case Format.COMMAND_COUNTER:
            values["command_counter"] = reader.read(32)
        case Format.PUBLIC_KEY_ID:
            values["public_key_id"] = reader.read(16)
        case Format.ACTIVE_RECEIPT:
            values["active_receipt"] = _omit_empty_receipt(read_receipt(reader))
        case Format.STORED_RECEIPT:
            values["stored_receipt"] = _omit_empty_receipt(read_receipt(reader))
        case Format.PROGRESS:
            values["progress"] = read_progress(reader)
        case _:
            assert_never(content)


def _write_whole_report(writer: BitWriter, report: Protocol3Report) -> None:
    status = report.status
    assert status and report.containment is not None and report.progress
    writer.write(report.containment << 8 | status.escape_count, 10)
    writer.write(status.condition.to_int(), CONDITION_BITS)
    writer.write(bool(report.active_receipt or report.stored_receipt), 1)
    write_small_receipt(writer, report.active_receipt or Receipt(status.active_version, b""))
    writer.write(status.stored_version > 0, 1)
    if status.stored_version:
        write_small_receipt(writer, report.stored_receipt or Receipt(status.stored_version, b""))
    if report.stored_receipt:
        writer.write(len(report.earlier_receipts), 3)
        for receipt in report.earlier_receipts:
            write_small_receipt(writer, receipt)
    write_progress(writer, report.progress)
    writer.write(report.group_progress is not None, 1)
    if report.group_progress:
        _write_group_progress(writer, report.group_progress)
    write_position(writer, TelemetrySection(report.position, None, report.offset))
    details = [detail for detail, attribute in DETAILS.items() if getattr(report, attribute) is not None]
    writer.write(bool(details), 1)
    if details:
        for detail in DETAILS:
            writer.write(detail in details, 1)
    for detail in details:
        _write_content(writer, detail, report)


def _read_whole_report(reader: BitReader, values: dict[str, Any]) -> None:
    values.update(containment=_CONTAINMENTS[reader.read(2)], escape_count=reader.read(8))
    values["condition"] = Condition.from_int(reader.read(CONDITION_BITS))
    has_receipts = bool(reader.read(1))
    active = read_small_receipt(reader, has_receipts)
    stored = read_small_receipt(reader, has_receipts) if reader.read(1) else Receipt()
    values.update(active_version=active.version, stored_version=stored.version)
    if has_receipts:
        values.update(active_receipt=_omit_empty_receipt(active), stored_receipt=_omit_empty_receipt(stored))
    if has_receipts and stored.version:
        earlier_receipts = [read_small_receipt(reader, True) for _ in range(reader.read(3))]
        values["earlier_receipts"] = tuple(filter(_omit_empty_receipt, earlier_receipts))
    values["progress"] = read_progress(reader)
    values["group_progress"] = _read_group_progress(reader) if reader.read(1) else None
    values["position"], values["offset"] = read_position(reader)
    if reader.read(1):
        details = [detail for detail in DETAILS if reader.read(1)]
        if not details:
            raise DecodeError("report announces details, and has none")
        for detail in details:
            _read_content(reader, detail, values)


def _omit_empty_receipt(receipt: Receipt) -> Receipt | None:
    return receipt if receipt.version else None


def _write_group_progress(writer: BitWriter, progress: GroupProgress) -> None:
    writer.write(progress.message_id, MESSAGE_ID_BITS)
    writer.write(progress.missing_count, 3)
    writer.write(progress.has_body, 1)


def _read_group_progress(reader: BitReader) -> GroupProgress:
    return GroupProgress(reader.read(MESSAGE_ID_BITS), reader.read(3), bool(reader.read(1)))
