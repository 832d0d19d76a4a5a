"""The cells of CSV files and spreadsheets, as text."""

import csv
import io
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import TypeAlias

from python_calamine import CalamineError, CalamineSheet, CalamineWorkbook, CellError, SheetVisibleEnum

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.tables.hidden_rows import find_hidden_rows

DELIMITERS = ",;\t|"
CSV_SUFFIXES = (".csv", ".tsv", ".txt")
WORKBOOK_SUFFIXES = (".xlsx", ".xlsm", ".xls")

Record: TypeAlias = tuple[int, list[str]]  # A record is the number of its first line, and its cells.


@dataclass(frozen=True, slots=True)
class Sheet:
    name: str | None
    # There is one for each way to split the sheet into cells. The argument says whether bad quoting is an
    # error.
    record_readers: Sequence[Callable[[bool], Iterable[Record]]]
    hidden_line_numbers: frozenset[int] = frozenset()


def decode_text(content: bytes) -> str:
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = content.count(b"\n", 0, error.start) + 1
        raise InputError(
            "wrong_encoding",
            f"line {line_number} is not UTF-8 text; save the file as UTF-8 (in a spreadsheet, 'CSV UTF-8')",
        ) from None


def format_cell(value: object) -> str:
    """A spreadsheet keeps 15 digits of a number. A longer one gets an exponent, which shows the loss."""
    if isinstance(value, CellError):
        return value.value
    return f"{value:.15g}" if isinstance(value, float) else str(value).strip()


def create_sheet(name: str | None, records: list[Record]) -> Sheet:
    return Sheet(name, [lambda is_strict: (record for record in records if any(record[1]))])


def read_csv_sheets(content: bytes) -> list[Sheet]:
    text = decode_text(content)
    return [Sheet(None, [partial(_read_csv_records, text, delimiter) for delimiter in DELIMITERS])]


def read_workbook_sheets(content: bytes) -> list[Sheet]:
    """Return every sheet that has cells. A hidden one has no records, so it is reported as not read."""
    sheets = []
    try:
        workbook = CalamineWorkbook.from_filelike(io.BytesIO(content))
        for metadata in workbook.sheets_metadata:
            if metadata.visible != SheetVisibleEnum.Visible:
                sheets.append(create_sheet(metadata.name, []))
            elif records := _read_worksheet(
                workbook.get_sheet_by_name(metadata.name, load_merged_cells=True)
            ):
                sheets.append(create_sheet(metadata.name, records))
    except CalamineError as error:
        raise InputError("malformed_file", f"the spreadsheet cannot be read: {error}") from None
    hidden_rows = find_hidden_rows(content)
    return [
        replace(sheet, hidden_line_numbers=hidden_rows.get(sheet.name or "", frozenset())) for sheet in sheets
    ]


def _read_worksheet(worksheet: CalamineSheet) -> list[Record]:
    rows = [
        list(map(format_cell, row))
        for row in worksheet.to_python(skip_empty_area=False, preserve_errors=True)
    ]
    # A merged cell, such as a herd's name beside its animals, applies to each of its rows.
    for (top, column), (bottom, _) in worksheet.merged_cell_ranges or []:
        for row in rows[top + 1 : bottom + 1]:
            row[column : column + 1] = rows[top][column : column + 1]
    return list(enumerate(rows, start=1))


def _read_csv_records(text: str, delimiter: str, is_strict: bool) -> Iterator[Record]:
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
            "malformed_file",
            f"line {line_number} is not valid CSV ({error}); check its quotation marks",
            reason="quotation_marks",
            line_number=line_number,
        ) from None
