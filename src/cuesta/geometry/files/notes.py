"""What a preview tells the user about a file, a feature or a row."""

from typing import Any

from msgspec import Struct

from cuesta.geometry.errors import InputError


class Note(Struct, frozen=True):
    code: str
    message: str
    parameters: dict[str, Any]  # JSON values for a client's own text.


class Column(Struct, frozen=True):
    name: str
    field: str | None  # The column was read as this field. It is None if the column was ignored.


LEFT_OUT = Note("left_out", "left out on request", {})


def create_note(code: str, message: str, **parameters: object) -> Note:
    return Note(code, message, parameters)


def convert_error(error: InputError) -> Note:
    return Note(error.code, str(error), error.parameters)
