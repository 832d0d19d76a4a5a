"""Keeps users' text from becoming a spreadsheet formula, and reads such text back."""

import re

_FORMULA_START = re.compile(r"[\t\r\n]|\s*[=+\-@\uff1d\uff0b\uff0d\uff20]")  # Full-width forms count too.
_TEXT_FORMULA = re.compile(r'="([^"]*)"')


def escape_formula(text: str) -> str:
    return f"'{text}" if _FORMULA_START.match(text.lstrip("'")) else text


def unescape_formula(text: str) -> str:
    """Invert escape_formula. Other programs force text by writing ="0042"."""
    if match := _TEXT_FORMULA.fullmatch(text):
        return match[1]
    return text.removeprefix("'") if _FORMULA_START.match(text.lstrip("'")) else text
