# The default herd of an import moved registered collars

## Symptom

An independent tester imported a registered collar with an empty herd cell, and `--herd` for the new ones. The collar
changed its herd and fence.

## Cause

The default was applied to every row, as a tag reader's scan needs.

## Fix

It applies to a registered, active collar only if the file has no herd column.

## Cost

None.

## Tests

`tests/reproductions/test_default_herd_overrides_empty_cell.py`.
