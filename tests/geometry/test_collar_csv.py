import csv
import io

import pytest

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.collars import CollarRow, parse_collar_csv
from cuesta.geometry.files.export import export_csv

DEV_EUI = "70B3D57ED0000001"
KEY = "00112233445566778899AABBCCDDEEFF"


@pytest.mark.parametrize(
    "text",
    [
        f"dev_eui,herd_id,animal_id\n{DEV_EUI},heifers,0042\n",
        f"\ufeffEar tag;Herd;DevEUI;Notes\r\n0042;heifers;{DEV_EUI.lower()};lame, left\r\n;;;\r\n",
        "Collar list\n\nDev EUI\tMob\tTag\n70-B3-D5-7E-D0-00-00-01\t heifers \t0042",
        f'sep=,\ndev_eui, herd, tag,\n"=""{DEV_EUI}""", "heifers", 0042,,\ndev_eui, herd, tag,\n',
        f"dev_eui,herd,tag\r0x{DEV_EUI},heifers,0042\r",
    ],
)
def test_spreadsheet_variants_give_the_same_collar(text):
    [collar] = parse_collar_csv(text.encode(), None)
    assert (collar.dev_eui, collar.herd_id, collar.animal_id) == (DEV_EUI, "heifers", "0042")


def test_the_things_stack_file_uses_the_default_herd_and_no_lorawan_key():
    text = f"id;dev_eui;join_eui;name;app_key\ncollar-1;{DEV_EUI};0000000000000000;Collar 1;{KEY}\n"
    assert parse_collar_csv(text.encode(), "cows") == [CollarRow(2, DEV_EUI, "cows", None, None)]


def test_dev_eui_that_resembles_a_number_is_kept():
    [collar] = parse_collar_csv(f"dev_eui,key\n1E00000000000015,{KEY.lower()}".encode(), "cows")
    assert (collar.dev_eui, collar.key) == ("1E00000000000015", KEY)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("dev_eui,herd\n7.01235E+15,a", "line 2: .* converted to a number by a spreadsheet"),
        ("dev_eui;herd\n7,01235E+15;a", "line 2: .* converted to a number by a spreadsheet"),
        ("dev_eui,herd\n\n4000012345678,a", "line 3: .* leading zeros"),
        ("dev_eui,herd\n70B3D57ED000000G,a", "line 2: .* not 16 hexadecimal digits"),
        (f"dev_eui,herd\n{DEV_EUI},a\n{DEV_EUI.lower()},b", "line 3: .* also on line 2"),
        (f"dev_eui,herd\n{DEV_EUI}", "line 2: herd_id is missing"),
        (f"dev_eui,herd,key\n{DEV_EUI},a,{KEY[:-1]}", "line 2: key is not 32 hexadecimal digits$"),
        (f'dev_eui,herd\n{DEV_EUI},"a\n70B3D57ED0000002,a', "line 2 is not valid CSV"),
        (f"dev_eui,herd,Herd\n{DEV_EUI},a,b", "more than one herd_id column"),
        (f"{DEV_EUI},a", "no header row .* dev_eui"),
        ("dev_eui,herd\n", "no collars"),
        ("\n", "empty"),
    ],
)
def test_error_names_the_line_and_cause(text, message):
    with pytest.raises(InputError, match=message):
        parse_collar_csv(text.encode(), None)


def test_exported_formulas_are_text_and_numbers_keep_their_sign():
    formulas = ["=1+1", "+1", "-1", "@SUM(A1)", "\t=1", " =1"]
    content = export_csv(["value"], [[*formulas, -43.5, None, 'a,"b";=1\nc']])
    _, row = csv.reader(io.StringIO(content.decode("utf-8-sig")))
    assert row == [*(f"'{formula}" for formula in formulas), "-43.5", "", 'a,"b";=1\nc']
