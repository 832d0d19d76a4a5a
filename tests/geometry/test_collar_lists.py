import csv
import io
import json

import openpyxl
import pytest

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.collars.items import CollarOptions
from cuesta.geometry.files.collars.worker import read_collar_list
from cuesta.geometry.files.export import export_csv
from tests.support.paddock_files import make_workbook, make_zip

DEV_EUI = "70B3D57ED0000001"
KEY = "00112233445566778899AABBCCDDEEFF"
DEVICE = {
    "ids": {"dev_eui": DEV_EUI},
    "attributes": {"herd": "heifers", "ear-tag": "42"},
    "root_keys": {"key": KEY},
}
WORKBOOK = make_workbook(
    {"Notes": [["Delivered in May"]], "List": [[], ["EUI", "Lote", "Nº de crotal"], [DEV_EUI, "heifers", 42]]}
)


def read_rows(content):
    """Return the file's rows, or raise the cause of the first unusable one."""
    rows = read_collar_list(content, CollarOptions()).rows
    for row in rows:
        if row.status == "unusable":
            raise InputError(row.notes[0].code, f"line {row.line_number}: {row.notes[0].message}")
    return rows


@pytest.mark.parametrize(
    "content",
    [
        *(json.dumps(value).encode() for value in (DEVICE, [DEVICE], {"end_devices": [DEVICE]})),
        WORKBOOK,
        make_zip({"collars.xlsx": WORKBOOK, "invoice.pdf": b"%PDF"}),
    ],
    ids=["device", "array", "response", "workbook", "archive"],
)
def test_formats_give_the_same_collar(content):
    [collar] = read_rows(content)
    assert (collar.dev_eui, collar.herd_id, collar.animal_id, collar.key) == (DEV_EUI, "heifers", "42", None)


def test_ear_tags_lose_odd_spaces_and_get_a_note_if_formatted_as_numbers():
    rows = read_rows("herd;tag\na;ES\u00a01\na;1017.0\na;1,017".encode())
    assert [(row.animal_id, len(row.notes)) for row in rows] == [("ES 1", 0), ("1017.0", 1), ("1,017", 1)]


def test_concatenated_devices_are_all_read():
    assert len(read_rows(3 * json.dumps(DEVICE).encode())) == 3


def test_merged_cell_applies_to_each_of_its_rows(tmp_path):
    workbook = openpyxl.Workbook()
    for row in [["Herd", "Tag"], ["cows", 1], [None, 2], [None, 3]]:
        workbook.active.append(row)
    workbook.active.merge_cells("A2:A3")
    workbook.save(tmp_path / "list.xlsx")
    assert [row.herd_id for row in read_rows((tmp_path / "list.xlsx").read_bytes())] == ["cows", "cows", None]


def test_numeric_dev_eui_cell_is_refused():
    with pytest.raises(InputError, match="converted to a number"):
        read_rows(make_workbook({"List": [["DevEUI"], [7012345678901234]]}))


@pytest.mark.parametrize(
    "text",
    [
        f"dev_eui,herd_id,animal_id\n{DEV_EUI},heifers,0042\n",
        f"\ufeffEar tag;Herd;DevEUI;Notes\r\n0042;heifers;{DEV_EUI.lower()};lame, left\r\n;;;\r\n",
        "Collar list\n\nDev EUI\tMob\tTag\n70-B3-D5-7E-D0-00-00-01\t heifers \t0042",
        f'sep=,\ndev_eui, herd, tag,\n"=""{DEV_EUI}""", "heifers", 0042,,\ndev_eui, herd, tag,\n',
        f"DevEUI,Group,Tag\n{DEV_EUI},heifers,0042",
        f"DevEUI,Management Group,Tag\n{DEV_EUI},heifers,0042",
        f"DevEUI,Group,Herd,Tag\n{DEV_EUI},calves,heifers,0042",
        f"dev_eui,herd,tag\r0x{DEV_EUI},heifers,0042\r",
    ],
)
def test_spreadsheet_variants_give_the_same_collar(text):
    [collar] = read_rows(text.encode())
    assert (collar.dev_eui, collar.herd_id, collar.animal_id) == (DEV_EUI, "heifers", "0042")


def test_the_things_stack_file_gives_no_lorawan_key():
    text = f"id;dev_eui;join_eui;name;app_key\ncollar-1;{DEV_EUI};0000000000000000;Collar 1;{KEY}\n"
    assert [(row.dev_eui, row.key) for row in read_rows(text.encode())] == [(DEV_EUI, None)]


def test_dev_eui_that_resembles_a_number_is_kept():
    [collar] = read_rows(f"dev_eui,key\n1E00000000000015,{KEY.lower()}".encode())
    assert (collar.dev_eui, collar.key) == ("1E00000000000015", bytes.fromhex(KEY))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("dev_eui,herd\n7.01235E+15,a", "line 2: .* converted to a number by a spreadsheet"),
        ("dev_eui;herd\n7,01235E+15;a", "line 2: .* converted to a number by a spreadsheet"),
        ("dev_eui,herd\n\n4000012345678,a", "line 3: .* leading zeros"),
        ("dev_eui,herd\n70B3D57ED000000G,a", "line 2: .* not 16 hexadecimal digits"),
        (f"dev_eui,tag\n{DEV_EUI},9.82E+14", "line 2: ear tag .* rounded by a spreadsheet"),
        ("%PDF-1.7", "PDF is not a supported format"),
        (f"dev_eui,herd,key\n{DEV_EUI},a,{KEY[:-1]}", "line 2: key is not 32 hexadecimal digits$"),
        (f'dev_eui,herd\n{DEV_EUI},"a\n70B3D57ED0000002,a', "line 2 is not valid CSV"),
        (f"dev_eui,herd,Herd\n{DEV_EUI},a,b", "more than one herd_id column"),
        (f"{DEV_EUI},a", "no header row .* dev_eui"),
        ("dev_eui,herd\n", "no collars"),
    ],
)
def test_error_names_the_line_and_cause(text, message):
    with pytest.raises(InputError, match=message):
        read_rows(text.encode())


def test_exported_formulas_are_text_and_numbers_keep_their_sign():
    formulas = ["=1+1", "+1", "-1", "@SUM(A1)", "\t=1", " =1"]
    content = export_csv(["value"], [[*formulas, -43.5, None, 'a,"b";=1\nc']])
    _, row = csv.reader(io.StringIO(content.decode("utf-8-sig")))
    assert row == [*(f"'{formula}" for formula in formulas), "-43.5", "", 'a,"b";=1\nc']


@pytest.mark.parametrize("cell", ["982000000410021.0", "982,000,000,410,021", "982.000.000.410.021,00"])
def test_electronic_id_loses_its_number_format(cell):
    [row] = read_rows(f"herd;EID\ncows;{cell}".encode())
    assert (row.animal_id, row.notes) == ("982000000410021", ())


@pytest.mark.parametrize("is_archived", [False, True])
def test_hidden_rows_are_read_with_a_note(is_archived):
    workbook, output = openpyxl.Workbook(), io.BytesIO()
    for sheet in (workbook.active, workbook.create_sheet("Filtered")):
        for row in [["Title"], [], ["Herd", "Tag"], ["cows", "hidden"], ["cows", 2], ["cows", 3]]:
            sheet.append(row)
    for line_number in (1, 2, 5, 6, 7):
        sheet.row_dimensions[line_number].hidden = True
    workbook.save(output)
    content = make_zip({"a.xlsx": output.getvalue()}) if is_archived else output.getvalue()
    result = read_collar_list(content, CollarOptions())
    name = "a.xlsx/Filtered" if is_archived else "Filtered"
    assert len(result.rows) == 6
    assert [(note.code, note.parameters) for note in result.notes] == [
        ("hidden_rows", {"name": name, "count": 2, "line_number": 5})
    ]
