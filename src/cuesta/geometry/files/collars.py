"""Collar lists from CSV, including The Things Stack's device format.

LoRaWAN key columns such as `app_key` are ignored: a fence key is a different secret.
"""

import re
from dataclasses import dataclass, field

from cuesta.geometry.errors import InputError, prefix_errors, quote_value
from cuesta.geometry.files.limits import MAX_COLLAR_ROW_COUNT, check_count, check_upload_size
from cuesta.geometry.files.tables import Row, read_rows
from cuesta.protocol.tags import KEY_BYTES

DEV_EUI_DIGIT_COUNT = 16
COLUMN_ALIASES = {
    "dev_eui": ("deveui", "idsdeveui", "deviceeui", "collareui", "eui"),
    "herd_id": ("herdid", "herd", "herdname", "mob"),
    "animal_id": ("animalid", "eartag", "tag", "animal", "visualid", "vid"),
    "key": ("key", "fencekey", "collarkey"),
}

# A hex prefix, byte separators, and the two ways of forcing text in a spreadsheet: 'value and ="value".
_HEX_DECORATION = re.compile(r"""^(?:0X|'|=")|"$|[\s:-]""")
_HEX_DIGITS = re.compile(r"[0-9A-F]+")
_SCIENTIFIC_NOTATION = re.compile(r"\d([.,]\d+E\+?|E\+)\d+")
_SPREADSHEET_ADVICE = "format the column as text and enter the DevEUIs again"


@dataclass(frozen=True, slots=True)
class CollarRow:
    line_number: int
    dev_eui: str
    herd_id: str
    animal_id: str | None
    key: str | None = field(repr=False)


def parse_collar_csv(content: bytes, default_herd_id: str | None) -> list[CollarRow]:
    """Return every collar in the file, or raise an InputError that names the first bad line."""
    check_upload_size(content)
    collars: dict[str, CollarRow] = {}
    for row in read_rows(content, COLUMN_ALIASES, [{"dev_eui"}]):
        with prefix_errors(f"line {row.line_number}"):
            collar = _parse_row(row, default_herd_id)
            if earlier := collars.get(collar.dev_eui):
                raise InputError(
                    "duplicate_collar", f"dev_eui {collar.dev_eui} is also on line {earlier.line_number}"
                )
        collars[collar.dev_eui] = collar
        check_count(len(collars), MAX_COLLAR_ROW_COUNT, "collars")
    if not collars:
        raise InputError("empty_file", "the file has a header row but no collars")
    return list(collars.values())


def _parse_row(row: Row, default_herd_id: str | None) -> CollarRow:
    dev_eui = _parse_dev_eui(row.values["dev_eui"])
    herd_id = row.values.get("herd_id") or default_herd_id
    if not herd_id:
        raise InputError("missing_herd", "herd_id is missing; fill in that column or give a default herd")
    key = _parse_key(row.values["key"]) if row.values.get("key") else None
    return CollarRow(row.line_number, dev_eui, herd_id, row.values.get("animal_id") or None, key)


def _parse_dev_eui(text: str) -> str:
    digits = _HEX_DECORATION.sub("", text.upper())
    if len(digits) == DEV_EUI_DIGIT_COUNT and _HEX_DIGITS.fullmatch(digits):
        return digits
    cause = f"is not {DEV_EUI_DIGIT_COUNT} hexadecimal digits"
    if _SCIENTIFIC_NOTATION.fullmatch(digits):
        cause = f"was converted to a number by a spreadsheet, which loses digits; {_SPREADSHEET_ADVICE}"
    elif digits.isdecimal() and len(digits) < DEV_EUI_DIGIT_COUNT:
        cause += f"; if a spreadsheet removed its leading zeros, {_SPREADSHEET_ADVICE}"
    raise InputError("invalid_dev_eui", f"dev_eui {quote_value(text)} {cause}")


def _parse_key(text: str) -> str:
    digits = _HEX_DECORATION.sub("", text.upper())
    if len(digits) != 2 * KEY_BYTES or not _HEX_DIGITS.fullmatch(digits):
        # The value is a secret, so the message omits it.
        raise InputError("invalid_key", f"key is not {2 * KEY_BYTES} hexadecimal digits")
    return digits
