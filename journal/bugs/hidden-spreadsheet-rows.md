# Hidden rows were imported without a note

## Symptom

An independent tester reported the lead. A workbook that was filtered to a few animals regrouped all of them, and the
preview did not say why it had more rows than the spreadsheet showed.

## Cause

The workbook reader does not expose a row's visibility.

## Fix

The import reads it from the XLSX file's XML, and a note gives the number of hidden rows and the first of them. They are
still read: a forgotten filter would otherwise drop collars, or corners of a paddock. The note needs no approval, so
that existing scripts keep working; each change of a saved collar or shape needs one anyway.

## Cost

An XLSX file is expanded once more, within the limit of 64 MiB that now applies to maps' workbooks too. An XLS file gets
no note, as the manual says.

## Tests

`tests/geometry/test_collar_lists.py`.
