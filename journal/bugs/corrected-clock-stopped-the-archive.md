# No WAL was uploaded after the primary's clock had stepped back

An independent tester let the primary's clock run two minutes ahead for one upload. PostgreSQL measures `archive_timeout` on the wall
clock, so it then uploaded nothing until that time had come. The upload's age was negative, which the check and the alert took for
fresh. A loss of all disks lost more than 60 s.

The maintenance service now ends a segment that is overdue by its monotonic clock, and an upload time in the future counts as none.
That also makes a base backup due. Two more places trusted that clock. Retention now needs the bucket's clock to agree, and a restore
no longer refuses an archive whose last times are later than its last upload.

The cost is one query every 5 s. The tests are `test_segment_is_uploaded_although_the_timer_of_postgresql_is_late`,
`test_clock_that_is_ahead_expires_no_backup` and the last two in `tests/storage/test_backup.py`.
