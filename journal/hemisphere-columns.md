# A hazard was imported in the wrong hemisphere

## Symptom

An independent tester imported a table with unsigned angles and the columns `N/S` and `E/W`. A bog was saved east of
Greenwich, and a move onto it had no warning.

## Cause

A hemisphere was read only from the value or its header.

## Fix

Such a column gives each row's sign. A row whose hemisphere is missing or contradicts its angle is an error. The column
is recognized by its header, and only if it has a hemisphere: values alone would mistake a Spanish yes-or-no column, and
the header alone a serial number. A second tester found that a header without an axis, such as `Hemisphere`, was still
ignored; it now belongs to the angle before it. A column with an unknown header is still listed as ignored.

## Tests

`tests/geometry/test_paddock_formats.py`.
