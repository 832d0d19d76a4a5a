# A bucket that refuses deletes got a base backup every minute

An independent tester read that a backup was recorded only after the expired ones had been deleted. With an object lock or write-only
credentials, each backup after the 31st day therefore counted as failed, and was repeated at once, under a false `CuestaBackupStale`.

The backup is now recorded first. A refused deletion logs `expired_backups_not_deleted`, and is tried again the next day. It also no
longer hides the cause of a failed upload. The test is `test_base_backup_is_not_repeated_if_the_bucket_refuses_deletes`.
