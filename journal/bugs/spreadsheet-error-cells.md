# A failed formula in a workbook was read as an empty cell

## Symptom

An independent tester imported an XLSX row whose herd was `#N/A`. The collar joined the default herd without a note,
while the same CSV row was `unusable`.

## Cause

The workbook reader turns errors into empty text by default.

## Fix

It keeps their text, so the check that CSV rows have applies. This has no cost.

## Tests

`tests/reproductions/test_xlsx_error_cell_read_as_empty.py`.
