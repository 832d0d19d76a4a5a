"""The subprocess that reads a collar list.

LoRaWAN key columns such as `app_key` are ignored: a fence key is a different secret.
"""

import itertools
import re
import unicodedata
from dataclasses import replace

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.collars.formats import read_sheets
from cuesta.geometry.files.collars.identifiers import parse_dev_eui, parse_ear_tag, parse_key
from cuesta.geometry.files.collars.items import CollarFile, CollarOptions, CollarRow
from cuesta.geometry.files.limits import MAX_COLLAR_ROW_COUNT, check_count
from cuesta.geometry.files.notes import Note, convert_error, create_note
from cuesta.geometry.files.sandbox import serve_request
from cuesta.geometry.files.tables.columns import ColumnSelection
from cuesta.geometry.files.tables.formula_errors import refuse_formula_errors
from cuesta.geometry.files.tables.formulas import unescape_formula
from cuesta.geometry.files.tables.rows import Row, TableLayout, read_rows

LAYOUT = TableLayout(
    aliases_by_field={
        "dev_eui": ("deveui", "idsdeveui", "deviceeui", "collareui", "eui"),
        "herd_id": (
            "herdid",
            "herd",
            "herdname",
            "mob",
            "rebano",
            "rodeo",
            "hato",
            "manada",
            "lote",
            "grupo",
            "mobname",
            "mobid",
            "group",
            "groupname",
            "groupid",
            "managementgroup",
            "mgmtgroup",
            "animalgroup",
            "flock",
            "lot",
            "lotname",
            "nombredelrebano",
            "nombredellote",
            "nombredelgrupo",
            "grupodemanejo",
            "tropa",
        ),
        "animal_id": (
            "animalid",
            "eartag",
            "crotal",
            "caravana",
            "arete",
            "tag",
            "animal",
            "visualid",
            "vid",
            "visualtag",
            "tagnumber",
            "eartagnumber",
            "idv",
        ),
        # Tag readers write this beside the visual tag, which is often empty.
        "electronic_id": (
            "eid",
            "electronicid",
            "eidtag",
            "eidnumber",
            "electronictag",
            "rfid",
            "rfidtag",
            "rfidnumber",
            "ide",
            "idelectronico",
            "identificacionelectronica",
            "crotalelectronico",
            "caravanaelectronica",
        ),
        "key": ("key", "fencekey", "collarkey", "clave"),
        "ranch_id": ("ranchid", "ranch", "ranchname", "rancho", "finca", "explotacion", "estancia", "farm"),
    },
    required_field_sets=[{"dev_eui"}, {"animal_id", "herd_id"}, {"electronic_id", "herd_id"}],
)
SCAN_LAYOUT = replace(LAYOUT, required_field_sets=[{"dev_eui"}, {"animal_id"}, {"electronic_id"}])

_FORMATTED_NUMBER = re.compile(r"\d+[.,]0+|\d{1,3}([., ]\d{3})+")
# An ISO 11784 tag has 15 digits, so a number format can be removed without a guess.
_FORMATTED_ELECTRONIC_ID = re.compile(r"(\d{15}|\d{3}(?:[., ]\d{3}){4})(?:[.,]00?)?")


def read_collar_list(content: bytes, options: CollarOptions) -> CollarFile:
    notes: list[Note] = []
    # The user's choice of the ear tag column leaves no other source of ear tags.
    unread_fields = {"electronic_id": ""} if "animal_id" in options.columns else {}
    selection = ColumnSelection(options.columns | unread_fields)
    sheets = read_sheets(content, notes)
    try:
        tables = read_rows(sheets, LAYOUT, selection, notes)
    except InputError as error:
        # A scan comes second, because one word of a title row would pass for its header.
        if error.code != "missing_column" or not options.has_default_herd or options.columns.get("dev_eui"):
            raise
        tables = read_rows(sheets, SCAN_LAYOUT, selection, notes)
    rows = list(itertools.chain(*tables))
    check_count(len(rows), MAX_COLLAR_ROW_COUNT, "collars")
    if not rows:
        raise InputError("empty_file", "the file has a header row but no collars")
    columns = selection.list_columns()
    fields = {column.field for column in columns}
    if None in fields and fields.isdisjoint({"animal_id", "electronic_id"}) and not unread_fields:
        message = "no column was read as the ear tag; if an ignored column has the ear tags, choose it"
        notes.append(create_note("no_ear_tag_column", message))
    return CollarFile(list(itertools.starmap(_parse_row, enumerate(rows, 1))), columns, notes)


def _parse_row(number: int, row: Row) -> CollarRow:
    values = {
        field: " ".join(unicodedata.normalize("NFC", text).split())
        for field, text in row.values.items()
        if text
    }
    if match := _FORMATTED_ELECTRONIC_ID.fullmatch(values.get("electronic_id", "")):
        values["electronic_id"] = re.sub(r"\D", "", match[1])
    collar = CollarRow(number, row.sheet, row.line_number)
    collar.herd_id = unescape_formula(values.get("herd_id", "")) or None
    collar.has_herd_column = "herd_id" in row.values
    collar.has_empty_ear_tag_cell = row.values.get("animal_id") == ""
    collar.ranch_id = values.get("ranch_id")
    try:
        refuse_formula_errors(values)
        if "dev_eui" in row.values:
            collar.dev_eui = parse_dev_eui(row.values["dev_eui"])
            collar.has_numeric_dev_eui = row.values["dev_eui"].isdecimal()
        if ear_tag := values.get("animal_id") or values.get("electronic_id"):
            collar.animal_id = parse_ear_tag(ear_tag) or None
            collar.electronic_id = values.get("electronic_id")
            if _FORMATTED_NUMBER.fullmatch(ear_tag):
                message = "check the ear tag: a spreadsheet may have formatted it as a number"
                collar.notes = (create_note("formatted_ear_tag", message),)
        if "key" in values:
            collar.key = bytes.fromhex(parse_key(values["key"]))
    except InputError as error:
        collar.leave_out("unusable", convert_error(error))
    return collar


if __name__ == "__main__":
    serve_request(read_collar_list, CollarOptions)
