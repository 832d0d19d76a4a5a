# A shapefile's paddocks got their neighbours' names

## Symptom

An independent tester zipped the shapes of one version of a layer with the `.dbf` of another. A paddock was lost and
others were misnamed, with no note.

## Cause

GDAL pairs shapes and records by position, and stops at the shorter file. Trying each other part showed three more
cases: an older `.shx` hid shapes, a layer without its `.shp` was skipped silently, and without `.cpg` UTF-8 names were
read as Latin-1.

## Fix

`maps/shapefiles.py` compares the index with the shapes and the record count with both, before GDAL reads them.
Attributes without a code page are read as UTF-8 if they are valid UTF-8.

A `.dbf` of another version with the same number of records cannot be detected, because the format has no key. The
preview shows each name with its shape.

## Cost

A shapefile with a wrong index is refused, even where GDAL could read it.

## Tests

`tests/geometry/test_companion_files.py` and `tests/reproductions/test_shapefile_record_count_mismatch.py`.
