# A new bucket had no base backup for a day, while the check passed

Found by an independent tester, who changed `archive.env` and then lost all disks. The new bucket had only WAL.

**Cause.** Whether a base backup was due, the alert and `deploy check` all followed a time in the database, which belongs to no bucket.

**Fix.** At its start and every five minutes, the primary checks what a restore needs: a base backup on the way to the latest timeline, and
every segment since. If one is missing, it clears that time, so the check fails until the next backup, which starts at once. Recording the
bucket's URL with the time was rejected, because it misses an emptied bucket, and the gap after a change to another bucket and back.

**Cost.** A listing of up to a day's segments every five minutes.

**Test.** `test_archive_is_continuous_only_with_a_base_backup_and_all_later_segments` in `tests/cluster/test_archive.py`.
