# A restore selected a base backup that was running at the target of an earlier restore

This was the remainder of [an earlier fix](base-backup-of-an-abandoned-timeline.md), and an independent tester's lead. The backup starts
before the fork and ends on the abandoned branch, so its recovery never becomes consistent, and the automatic restore failed for ever.

Recording the end in the backup's description would not have helped existing archives. PostgreSQL archives a label for each backup,
which names its last segment, so the restore reads that. It costs two requests for each former timeline with a backup. The test is
`test_restore_skips_a_base_backup_that_was_running_at_the_target_of_an_earlier_restore`.
