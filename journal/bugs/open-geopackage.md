# A GeoPackage's last edit was ignored

## Symptom

An independent tester zipped a GeoPackage while it was open. The import saved the superseded boundary, 8.50 ha instead
of 4.25.

## Cause

The committed edit was in the `-wal` file, which the import skipped.

## Fix

The `-wal` file is given to SQLite with the database. A file whose header says WAL mode and that comes without one needs approval, because nothing in it tells whether changes are missing. A file with an active rollback journal, which
can hold half of a change, is refused.

## Wrong guess

The first fix refused a file without its log, which left no way to import a closed file in WAL mode
(`test_closed_wal_geopackage_refused.py`).

## Cost

A script must approve a GeoPackage that was closed but left in WAL mode.

## Tests

`tests/geometry/test_companion_files.py` and `tests/reproductions/test_geopackage_wal_ignored.py`.
