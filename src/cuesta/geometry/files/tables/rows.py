"""The rows of tables as people save them: title rows above the header, blank rows, extra columns."""

import itertools
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass

from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.notes import Note, create_note
from cuesta.geometry.files.tables.columns import (
    ColumnSelection,
    create_missing_column_error,
    normalize_column_name,
)
from cuesta.geometry.files.tables.formula_errors import FORMULA_ERROR
from cuesta.geometry.files.tables.sheets import Record, Sheet

MAX_TITLE_ROW_COUNT = 20
MAX_LISTED_COLUMN_COUNT = 50

# A record with such a value is data, which may include a key, so no message lists it as a header.
_LONG_HEX_VALUE = re.compile(r"(?:[0-9A-F][\s:-]?){16}", re.IGNORECASE)


@dataclass(frozen=True, slots=True)
class TableLayout:
    # Normalised column names, in order of preference.
    aliases_by_field: Mapping[str, Sequence[str]]
    required_field_sets: Sequence[Set[str]]  # A header has all the fields of one of these.


@dataclass(slots=True)
class Row:
    sheet: str | None
    line_number: int
    values: dict[str, str]  # This maps each field that the header has to its value.
    header: list[str]
    cells: list[str]
    column_indices: Mapping[str, int]  # The key is the field.

    @property
    def location(self) -> str:
        return format_location(self.sheet, self.line_number)


def format_location(sheet: str | None, line_number: int) -> str:
    return f"{quote_value(sheet)}, line {line_number}" if sheet else f"line {line_number}"


def read_rows(
    sheets: Sequence[Sheet], layout: TableLayout, columns: ColumnSelection, notes: list[Note]
) -> list[list[Row]]:
    """Return the rows of each sheet that has a header, and add a note for other sheets and hidden rows."""
    tables = [_read_sheet(sheet, layout, columns) for sheet in sheets]
    if all(table is None for table in tables):
        expected = ", or ".join(
            " and ".join(columns.chosen_names.get(field) or field for field in sorted(fields))
            for fields in layout.required_field_sets
        )
        raise create_missing_column_error(expected, _guess_header(sheets))
    for sheet, table in zip(sheets, tables, strict=True):
        if table is None:
            message = f"{quote_value(sheet.name)} was not read: it is hidden or has no known header"
            notes.append(create_note("ignored_sheet", message, name=sheet.name))
        elif hidden := [row for row in table if row.line_number in sheet.hidden_line_numbers]:
            message = (
                f"hidden or filtered rows are read too: {len(hidden)} from {hidden[0].location}; "
                "delete them to leave them out"
            )
            parameters = {"name": sheet.name, "count": len(hidden), "line_number": hidden[0].line_number}
            notes.append(create_note("hidden_rows", message, **parameters))
    return [table for table in tables if table is not None]


def _read_sheet(sheet: Sheet, layout: TableLayout, columns: ColumnSelection) -> list[Row] | None:
    for read_records in sheet.record_readers:
        for line_number, header in itertools.islice(read_records(False), MAX_TITLE_ROW_COUNT + 1):
            candidates = {
                field: names
                for field, aliases in layout.aliases_by_field.items()
                if (names := columns.find_candidates(field, aliases, header))
            }
            if any(fields <= candidates.keys() for fields in layout.required_field_sets):
                _check_unique_columns(format_location(sheet.name, line_number), candidates)
                columns.record_use(header, {names[0]: field for field, names in candidates.items()})
                indices = {field: header.index(names[0]) for field, names in candidates.items()}
                body = (record for record in read_records(True) if record[0] > line_number)
                return list(_read_body(sheet.name, body, header, indices))
    return None


def _guess_header(sheets: Sequence[Sheet]) -> list[str]:
    """Return the first of the widest leading records, so that the user can choose among its names."""
    records = (
        list(filter(None, cells))
        for sheet in sheets
        for read_records in sheet.record_readers
        for _, cells in itertools.islice(read_records(False), MAX_TITLE_ROW_COUNT + 1)
        if not any(map(_LONG_HEX_VALUE.search, cells))
    )
    return max(records, key=len, default=[])[:MAX_LISTED_COLUMN_COUNT]


def _check_unique_columns(location: str, candidates: Mapping[str, list[str]]) -> None:
    for field, (first, *others) in candidates.items():
        if normalize_column_name(first) in map(normalize_column_name, others):
            raise InputError("duplicate_column", f"{location} has more than one {field} column", name=first)


def _read_body(
    sheet_name: str | None, records: Iterable[Record], header: list[str], indices: Mapping[str, int]
) -> Iterator[Row]:
    for line_number, cells in records:
        if cells == header:  # Concatenated exports repeat the header.
            continue
        if any(cells[len(header) :]):
            raise InputError(
                "malformed_file",
                f"{format_location(sheet_name, line_number)} has {len(cells)} values but the header has "
                f"{len(header)} columns; a value that contains the delimiter needs quotation marks",
                reason="extra_values",
                line_number=line_number,
            )
        cells += [""] * (len(header) - len(cells))
        values = {field: cells[index] for field, index in indices.items()}
        # A formula in an ignored column is often filled down below the last row.
        if any(values.values()) or not all(map(FORMULA_ERROR.fullmatch, filter(None, cells))):
            yield Row(sheet_name, line_number, values, header, cells, indices)
