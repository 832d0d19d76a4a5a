"""DevEUIs, keys and ear tags as people type them and spreadsheets save them."""

import re

from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.tables.formulas import unescape_formula
from cuesta.protocol.tags import KEY_BYTES

DEV_EUI_DIGIT_COUNT = 16

# This matches a hex prefix, byte separators, and the two ways of forcing text in a spreadsheet: 'value and
# ="value".
_HEX_DECORATION = re.compile(r"""^(?:0X|'|=")|"$|[\s:-]""")
_HEX_DIGITS = re.compile(r"[0-9A-F]+")
_SCIENTIFIC_NOTATION = re.compile(r"\d([.,]\d+E\+?|E\+)\d+")
SPREADSHEET_ADVICE = "format the column as text and enter the values again"


def parse_dev_eui(text: str) -> str:
    digits = _HEX_DECORATION.sub("", text.upper())
    if len(digits) == DEV_EUI_DIGIT_COUNT and _HEX_DIGITS.fullmatch(digits):
        return digits
    cause = f"is not {DEV_EUI_DIGIT_COUNT} hexadecimal digits"
    if _SCIENTIFIC_NOTATION.fullmatch(digits):
        cause = f"was converted to a number by a spreadsheet, which loses digits; {SPREADSHEET_ADVICE}"
    elif digits.isdecimal() and len(digits) < DEV_EUI_DIGIT_COUNT:
        cause += f"; if a spreadsheet removed its leading zeros, {SPREADSHEET_ADVICE}"
    raise InputError("invalid_dev_eui", f"dev_eui {quote_value(text)} {cause}", value=text)


def parse_key(text: str) -> str:
    digits = _HEX_DECORATION.sub("", text.upper())
    if len(digits) != 2 * KEY_BYTES or not _HEX_DIGITS.fullmatch(digits):
        # The value is a secret, so the message omits it.
        raise InputError("invalid_key", f"key is not {2 * KEY_BYTES} hexadecimal digits")
    return digits


def parse_ear_tag(text: str) -> str:
    if "+" in text and _SCIENTIFIC_NOTATION.fullmatch(text.upper()):
        message = f"ear tag {quote_value(text)} was rounded by a spreadsheet; {SPREADSHEET_ADVICE}"
        raise InputError("invalid_ear_tag", message, value=text)
    return unescape_formula(text)
