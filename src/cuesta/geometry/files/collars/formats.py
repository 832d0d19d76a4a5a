"""Recognises the format of a collar list by its first bytes, and returns its sheets."""

import json
import re
from collections.abc import Iterator
from dataclasses import replace
from pathlib import PurePosixPath

from cuesta.geometry.errors import InputError, prefix_errors, quote_value
from cuesta.geometry.files.archives import create_ignored_member_note, expand_archive
from cuesta.geometry.files.notes import Note
from cuesta.geometry.files.tables.hidden_rows import WORKBOOK_MEMBER, ZIP_SIGNATURE
from cuesta.geometry.files.tables.sheets import (
    CSV_SUFFIXES,
    WORKBOOK_SUFFIXES,
    Sheet,
    create_sheet,
    decode_text,
    format_cell,
    read_csv_sheets,
    read_workbook_sheets,
)

XLS_SIGNATURE = b"\xd0\xcf\x11\xe0"
UNSUPPORTED_MEMBERS = {
    "content.xml": "OpenDocument",
    "word/document.xml": "Word",
    "index/document.iwa": "Numbers",
}
UNSUPPORTED_SIGNATURES = {
    b"%PDF": "PDF",
    b"<?xml": "XML",
    b"Rar!": "RAR",
    b"7z\xbc\xaf": "7z",
    b"\x1f\x8b": "gzip",
    b"SQLite format": "SQLite",
    b"\xff\xd8\xff": "JPEG",
    b"\x89PNG": "PNG",
}

_JSON_START = re.compile(rb'(?:\xef\xbb\xbf)?\s*(?:\[\s*)?\{\s*"')
_JSON_VALUE_START = re.compile(r"\S")


def read_sheets(content: bytes, notes: list[Note]) -> list[Sheet]:
    if not content.startswith(ZIP_SIGNATURE) or WORKBOOK_MEMBER in (members := expand_archive(content)):
        return _read_file_sheets(content)
    for member_name, name in UNSUPPORTED_MEMBERS.items():
        if PurePosixPath(member_name) in members:
            raise _create_format_error(name)
    sheets = []
    for path, member in members.items():
        if path.suffix not in (*CSV_SUFFIXES, *WORKBOOK_SUFFIXES, ".json"):
            notes.append(create_ignored_member_note(path))
            continue
        with prefix_errors(quote_value(str(path))):
            sheets += [
                replace(sheet, name=str(path / (sheet.name or ""))) for sheet in _read_file_sheets(member)
            ]
    if not sheets:
        raise _create_format_error("a ZIP archive without a table", reason="no_table")
    return sheets


def _read_file_sheets(content: bytes) -> list[Sheet]:
    for signature, name in UNSUPPORTED_SIGNATURES.items():
        if content.startswith(signature):
            raise _create_format_error(name)
    if content.startswith((ZIP_SIGNATURE, XLS_SIGNATURE)):
        return read_workbook_sheets(content)
    return (
        _read_device_sheets(decode_text(content)) if _JSON_START.match(content) else read_csv_sheets(content)
    )


def _create_format_error(name: str, **parameters: str) -> InputError:
    message = f"{name} is not a supported format; use CSV, XLSX or The Things Stack's JSON"
    return InputError("unknown_format", message, name=name, **parameters)


def _read_device_sheets(text: str) -> list[Sheet]:
    """Return The Things Stack's devices as a table. A device's position in the file is its line number."""
    devices = [_flatten_device(device) for device in _iterate_devices(text)]
    header = list(dict.fromkeys(name for device in devices for name in device))
    rows = [[device.get(name, "") for name in header] for device in devices]
    return [create_sheet(None, list(enumerate([header, *rows])))]


def _iterate_devices(text: str) -> Iterator[object]:
    """The command line writes a device or an array, the API wraps an array, and exports are concatenated."""
    decoder = json.JSONDecoder()
    offset = 0
    while start := _JSON_VALUE_START.search(text, offset):
        try:
            document, offset = decoder.raw_decode(text, start.start())
        except ValueError as error:
            raise InputError("malformed_file", f"the file is not valid JSON: {error}") from None
        match document:
            case {"end_devices": list(devices)} | {"collars": list(devices)} | list(devices):
                yield from devices
            case _:
                yield document


def _flatten_device(device: object) -> dict[str, str]:
    if not isinstance(device, dict):
        raise InputError("malformed_file", f"a device must be an object, not {quote_value(device)}")
    cells: dict[str, str] = {}
    for name, value in device.items():
        if name in ("ids", "attributes") and isinstance(value, dict):
            cells |= _flatten_device(value)
        else:
            cells[name] = format_cell(value) if isinstance(value, str | int | float) else ""
    return cells
