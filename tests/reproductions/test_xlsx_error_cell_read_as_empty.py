"""An XLSX row with an #N/A error cell must be `unusable`, as in CSV. The control has the same text in string
cells.
"""

import os

from tests.reproductions.support.files import build_workbook, upload_file
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

ERROR_CELL = "#N/A" if IS_CONTROL else ("e", "<f>VLOOKUP(A2,H:I,2,FALSE)</f><v>#N/A</v>")


def find_violations(cluster):
    header = ["dev_eui", "herd", "ear_tag", "key"]
    rows = [
        [f"02C0AB000000000{index}", "bulls", f"T{index}", f"ab{os.urandom(15).hex()}"] for index in range(4)
    ]
    for index in range(1, 4):
        rows[index][index] = ERROR_CELL
    ranch, workbook = Ranch(cluster), build_workbook([header, *rows])
    status, preview = upload_file(ranch, "collars", workbook, herd_id="cows", dry_run="true")
    assert status == 200 and preview["rows"][0]["status"] == "new", f"{status=}: {preview}"
    save_status, _ = upload_file(ranch, "collars", workbook, herd_id="cows")
    for column, row in zip(header[1:], preview["rows"][1:], strict=False):
        if row["status"] != "unusable":
            yield (
                f"{column} is #N/A; got {select_fields(row, 'status herd_id animal_id notes')}, "
                f"{save_status=} without approval"
            )


def test_xlsx_error_cell_read_as_empty(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
