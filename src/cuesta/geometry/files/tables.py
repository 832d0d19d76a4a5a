"""CSV as spreadsheets save it: any common delimiter, title rows above the header, blank rows."""

import csv
import io
import itertools
import re
from collections.abc import Iterator, Mapping, Sequence, Set
from dataclasses import dataclass

from cuesta.geometry.errors import InputError

DELIMITERS = ",;\t|"
MAX_TITLE_ROW_COUNT = 20

_IGNORED_IN_COLUMN_NAME = re.compile(r"\([^()]*\)|[\W_]")


@dataclass(frozen=True, slots=True)
class Row:
    line_number: int
    values: dict[str, str]  # By field, for the fields that the header has.


def decode_text(content: bytes) -> str:
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = content.count(b"\n", 0, error.start) + 1
        raise InputError(
            "wrong_encoding",
            f"line {line_number} is not UTF-8 text; save the file as UTF-8 (in a spreadsheet, 'CSV UTF-8')",
        ) from None


def normalize_column_name(name: str) -> str:
    """Drop case, punctuation and a parenthesised unit, so that 'Dev EUI (hex)' equals 'dev_eui'."""
    return _IGNORED_IN_COLUMN_NAME.sub("", name).casefold()


def read_rows(
    content: bytes, aliases_by_field: Mapping[str, Sequence[str]], required_field_sets: Sequence[Set[str]]
) -> Iterator[Row]:
    """Yield the rows below the first header that has all the fields of one of `required_field_sets`.

    `aliases_by_field` gives each field's normalised column names in order of preference.
    """
    text = decode_text(content)
    for delimiter in DELIMITERS:
        records = _read_records(text, delimiter, is_strict=False)
        for line_number, header in itertools.islice(records, MAX_TITLE_ROW_COUNT + 1):
            indices = _match_columns(header, aliases_by_field)
            if any(fields <= indices.keys() for fields in required_field_sets):
                _check_unique_columns(line_number, header, indices)
                return _read_body(text, delimiter, line_number, header, indices)
    expected = ", or ".join(" and ".join(sorted(fields)) for fields in required_field_sets)
    raise InputError("missing_column", f"no header row was found with a column named {expected}")


def _read_records(text: str, delimiter: str, is_strict: bool) -> Iterator[tuple[int, list[str]]]:
    """Yield each non-blank record with the number of its first line."""
    lines = io.StringIO(text, newline="")
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=is_strict)
    line_number = 1
    try:
        for record in reader:
            cells = [cell.strip() for cell in record]
            if any(cells):
                yield line_number, cells
            line_number = reader.line_num + 1
    except csv.Error as error:
        raise InputError(
            "malformed_file", f"line {line_number} is not valid CSV ({error}); check its quotation marks"
        ) from None


def _match_columns(header: Sequence[str], aliases_by_field: Mapping[str, Sequence[str]]) -> dict[str, int]:
    names = [normalize_column_name(cell) for cell in header]
    indices: dict[str, int] = {}
    for field, aliases in aliases_by_field.items():
        for alias in aliases:
            if alias in names:
                indices.setdefault(field, names.index(alias))
    return indices


def _check_unique_columns(line_number: int, header: Sequence[str], indices: Mapping[str, int]) -> None:
    names = [normalize_column_name(cell) for cell in header]
    for field, index in indices.items():
        if names.count(names[index]) > 1:
            raise InputError("duplicate_column", f"line {line_number} has more than one {field} column")


def _read_body(
    text: str, delimiter: str, header_line_number: int, header: list[str], indices: Mapping[str, int]
) -> Iterator[Row]:
    for line_number, cells in _read_records(text, delimiter, is_strict=True):
        # Concatenated exports repeat the header.
        if line_number <= header_line_number or cells == header:
            continue
        if any(cells[len(header) :]):
            raise InputError(
                "malformed_file",
                f"line {line_number} has {len(cells)} values but the header has {len(header)} columns; "
                f"a value that contains {delimiter!r} needs quotation marks",
            )
        cells += [""] * (len(header) - len(cells))
        yield Row(line_number, {field: cells[index] for field, index in indices.items()})
