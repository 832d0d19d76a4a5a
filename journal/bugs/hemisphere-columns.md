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
ignored. Such a column can be anywhere, and its values select the axis. Several columns for one axis must agree. A column
with an unknown header is still listed as ignored.

## Wrong guess

0.4.1 gave a column `Hemisphere` to the angle before it. A third tester found that this refused `lat,lon,Hemisphere` with
`S`, which 0.4.0 read, and still mirrored `Hemisphere,lat,lon`. The test now tries every order of the columns. The first version of
this fix took every header that starts with `hem`, and a fourth tester's `Hemlock` with `NO` was read as north-west. A list
of whole headers then lacked `hem_lng`, so only the first word is now tested.

## Cost

None.

## Tests

`tests/geometry/test_paddock_formats.py`.
