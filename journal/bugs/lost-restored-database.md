# A restored database was lost, and the next restore used its versions again

An independent tester found this while reviewing [the fix for second restores](second-restore-reuses-versions.md). After a restore, a
plan of 100 moves runs 400 s ahead of the version ceiling. A restore into an empty database within that time issued the same numbers
for other fences.

## Options

| Option | Verdict |
|---|---|
| A faster ceiling, or a floor that is always one burst higher | A floor that depends only on the time must gain 20,000 between any two restores. At one restore a minute, 28 bits last nine days. |
| A random floor | Equal numbers become rare, but half of all second restores start below the collars, which then ignore a release. |
| Wait until the ceiling has passed the burst | That takes 22 hours. |
| Record each restore outside the database | Chosen. Whatever can be restored again has survived: the bucket, or the backup's directory. |

The first draft recorded the floor, and allowed 20,000 versions above it until the ceiling arrived there. A ranch that used them all
would have waited 22 hours. A limit that keeps the ceiling's speed never returns to it, so every later restore would depend on the
record. The limit therefore rises at half that speed. One number, `version_offset`, describes it, and an old record has no effect.

A second wrong guess was that the record could only help. Skipping a reserve takes the collars 40,000 versions ahead, and a third
restore without the record would not have believed their reports. Those now count up to the largest lead of 1,000,000, and raise the
limit with the counter.

## Cost and limits

One column, one object in the bucket and one file for each restore, and one query every 5 s. After the burst, a ranch gets a version
every 8 s instead of every 4 s.

The case remains where the record is lost with the database, as when a new copy of a backup file is restored on a new machine without
an archive. Both restores then have the same inputs apart from the time, so the first row of the table applies. The same holds after 24
lost databases in a row, where the lead is capped so that a scheduled drill cannot exhaust the versions. The
[collars' reports](../versions-after-restore.md#a-second-restore-within-the-burst) repair both.

## Tests

`test_second_restore_continues_above_the_versions_of_a_lost_database` and its neighbours in `tests/storage/test_backup.py`, and
`test_repeated_restore_skips_the_versions_of_a_lost_restored_database` in `tests/cluster/test_archive_restore.py`.

## Why no restore can close the remaining case

Let a restore without a record start at `floor(t)`, since it has no other input. The restored database may issue `n` versions at once. A second
restore `d` seconds later is safe only if `floor(t + d) >= floor(t) + n`, and a restore takes seconds. With 28 bits for 34 years, `floor` gains one
version in 4 s. So either `n` is about 1, and a farmer who enters a plan of 100 moves after a restore waits 7 minutes, with any emergency release
behind it, or the second restore needs another input. Collars in the field fix the 28 bits.

More copies of the record, in the home directory or in etcd, would be lost in the same event as the database and its archive. The one input that always
survives is the collars, and it is used: their reports raise the counter, and an edit that they have ignored is issued again. So no saved edit is lost and no
status is false, but such an edit arrives two reports late. The expected failure in `tests/storage/test_backup.py` stays.
