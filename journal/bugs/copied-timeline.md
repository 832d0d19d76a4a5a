# A copied timeline stopped a restore, or misled it

## Symptom

An independent reviewer copied an abandoned timeline back into the archive. A restore then stopped and asked for
`--timeline`, also where it had no operator. While tracing that, a developer found two cases that silently restored the
wrong database: a copy of only that timeline's last segment, and a copy of a whole bucket that had a rehearsal's timeline.

## Cause

The [choice between ranges of timelines](rehearsal-took-over-the-archive.md) used only upload times, which a copy changes.

## Fix

The restore also reads each range's last commit, whose time a copy keeps. It proceeds if that confirms the highest range
that the upload times allow, or one whose last upload closely followed its commit. Otherwise it asks.
Commit times alone were rejected, because a primary's clock can be wrong.
Recording the bucket's time in each object would not cover existing archives.

## Cost

With several ranges, each choice downloads one segment of each. The two silent cases now ask for `--timeline`: a database
that kept running with a slow clock, and a restored one with a slow clock, leave the same times. If a last commit is
unreadable, the upload times decide alone.

## Tests

`test_restore_ignores_an_abandoned_timeline_that_was_copied_back` and the rehearsal's test in
`tests/cluster/test_archive_restore.py`.
