# An empty lock file kept a database server down

A crash left an empty `postmaster.pid`. PostgreSQL takes that for another server that is starting, and refused 53 starts in 90 s.

**Fix.** The file is deleted before each start, with or without replication. Patroni or the supervisor has by then found that no server
runs, and PostgreSQL still refuses to start while a process is attached to the former one's shared memory.

A crash can damage any other file too, and a list of them would never be complete. A standby that fails to start in four checks, 5 s apart,
is therefore copied again, if the other two nodes replicate and its disk has space. That happens once for each series of failures, because
the cause can also be a lack of memory. A primary with such a file fails over first, and is then a standby.

**Test.** `tests/reproductions/test_damaged_file_keeps_server_down.py` empties the lock file, the control file and the relation map.
