# An import failed as if offline after its file had changed

## Symptom

An independent tester reported the lead, and Chromium confirmed it. A file that was saved again after it had been chosen
could not be previewed or imported, and the console blamed the connection.

## Cause

Each request read the file again. A browser refuses that after a change, with the error of a failed connection.

## Fix

**Preview** copies the file, and the import sends that copy, so it saves what was reviewed. If the copy fails, the
console asks for the file again.

## Tests

`tests/console/test_imports.py`.
