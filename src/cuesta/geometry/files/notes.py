"""What a preview tells the user about a file, a feature or a row."""

import re
import unicodedata
from typing import Any

from msgspec import Struct

from cuesta.geometry.errors import InputError

_ACCENT = re.compile("[\u0300-\u036f]")


class Note(Struct, frozen=True):
    code: str
    message: str
    parameters: dict[str, Any]  # JSON values for a client's own text.


class Column(Struct, frozen=True):
    name: str
    field: str | None  # What the column was read as; None if it was ignored.


LEFT_OUT = Note("left_out", "left out on request", {})


def create_note(code: str, message: str, **parameters: object) -> Note:
    return Note(code, message, parameters)


def convert_error(error: InputError) -> Note:
    return Note(error.code, str(error), error.parameters)


def fold_name(name: str) -> str:
    """Return a key that is equal for names that differ only in case, accents or white space."""
    return " ".join(_ACCENT.sub("", unicodedata.normalize("NFKD", name)).casefold().split())
