# After a rehearsal, the archive restored the rehearsal's database

An independent tester restored the archive on three spare disks, discarded them, and kept using the original ones. The rehearsal had
uploaded the next timeline. A later restore followed the highest timeline, so it lacked every edit since the rehearsal, while
`deploy check` passed. The original's next failover would also take the same number, and overwrite files of that name.

| Option | Verdict |
|---|---|
| Refuse the original's uploads | The database that matters would have no backups. |
| Let a restored database upload only after the operator confirms it | An automatic restore has no operator. |
| Give each restore its own range of 500 timelines, and follow the range with the latest upload | Chosen. |

PostgreSQL has no setting for the new timeline. It takes the first one without a history file, so the recovery is given empty files up
to the end of the used ranges. It asks for each number, which is why histories now come from a local directory.

The first version took the latest upload of any object. An independent reviewer put one old segment back, and the restore followed the
abandoned timeline. Only each range's last segment counts now, and a lower range must lead by 30 s.

If two databases were uploading in turn, the restore asks for `--timeline`. `deploy check` reports that case, and also a rehearsal of
release 0.3.0, which lies in the same range. A restore and the check now list the whole archive.

The tests are `test_rehearsal_leaves_the_archive_to_the_database_that_keeps_running` and
`test_restore_needs_a_timeline_if_two_databases_were_uploading`.
