# The import of devices hid its warnings

## Symptom

An independent tester ran `network-server import` for a herd whose fence crosses a road, and saw no warning.

## Cause

The command discarded the response.

## Fix

It uses the review that the other commands share, so it prints the warnings and asks at a terminal.

## Cost

None.

## Tests

`tests/reproductions/test_device_import_hides_warnings.py`.
