# A restore preferred outdated rows of the replaced database

## Symptom

An independent tester restored an old backup by mistake, and then the newest. A demoted viewer was an owner again, and
alerts went to a former URL. A restore over a database of 0.2.0 also dropped five types of alert.

## Cause

The replaced database's tokens and destinations were taken to be the most recent. A row that an earlier restore has
suspended is only as recent as that backup, and one of 0.2.0 lacks what migrations add. The second case came from the
fix that keeps all of a destination's settings.

## Fix

A suspended row overwrites nothing, so the backup's row is restored and suspended. A row of 0.2.0 does not overwrite the
event types. Migrating the replaced database first was rejected, because it can be damaged, and can take minutes.

## Cost

None.

## Tests

`test_earlier_restore_overrides_later_backup.py` and `test_restore_over_old_schema_drops_alert_types.py` in
`tests/reproductions`.
