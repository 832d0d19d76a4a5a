# Commands ignored a file's coordinate system

## Symptom

An independent tester gave one ED50 file to `paddocks import` and to `move --geometry`. The fences were 175 m apart.

## Cause

`move` and `save` had a GeoJSON reader of their own, which dropped `crs`. The API ignored a `crs` inside a geometry in
the same way.

## Fix

That reader is gone: the commands use the import's, and print its note on accuracy. The API refuses a geometry in
another system than WGS 84. It does not convert it, because it promises not to alter a fence.

## Cost

These commands load PROJ when they are given a file.

## Tests

`tests/api/test_feature_commands.py`, `tests/api/test_ignored_input.py` and
`tests/reproductions/test_geometry_file_ignores_crs.py`.
