"""The request and the result of reading a collar list, and the call of the subprocess that reads it."""

from typing import Literal, NamedTuple, TypeAlias

from msgspec import Struct, field

from cuesta.geometry.files.notes import Column, Note
from cuesta.geometry.files.sandbox import call_worker

Status: TypeAlias = Literal["new", "changed", "unchanged", "skipped", "unusable"]


class CollarRow(Struct, gc=False):
    """One row of the file. Matching replaces a missing value with the one that the collar will have."""

    number: int
    sheet: str | None
    line_number: int
    dev_eui: str | None = None
    ranch_id: str | None = None
    herd_id: str | None = None
    animal_id: str | None = None
    key: bytes | None = None
    status: Status = "new"
    notes: tuple[Note, ...] = ()
    has_herd_column: bool = False
    has_empty_ear_tag_cell: bool = False
    has_numeric_dev_eui: bool = False  # The cell has only decimal digits.
    electronic_id: str | None = None  # The animal may be registered with this tag instead of `animal_id`.

    @property
    def is_left_out(self) -> bool:
        return self.status in ("skipped", "unusable")

    def leave_out(self, status: Literal["skipped", "unusable"], note: Note) -> None:
        self.status = status
        self.notes = (note,)


class RegisteredCollar(NamedTuple):
    dev_eui: str
    ranch_id: str
    herd_id: str
    animal_id: str | None
    key: bytes | None
    is_retired: bool


class CollarOptions(Struct, frozen=True):
    columns: dict[str, str] = field(default_factory=dict)  # This maps each field to its chosen column.
    has_default_herd: bool = False  # A list of ear tags then needs no other column.


class CollarFile(Struct, frozen=True):
    rows: list[CollarRow]
    columns: list[Column]
    notes: list[Note]


def import_collar_list(content: bytes, options: CollarOptions) -> CollarFile:
    """Read a file whose content shows its format. This call blocks."""
    return call_worker("cuesta.geometry.files.collars.worker", content, options, CollarFile, {})
