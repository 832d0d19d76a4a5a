# A primary that resumes from a memory snapshot loses commits

This bug is open. It was known from the design of the [start check](old-disks.md#cost-and-limits), which a resumed machine does not
run. `tests/cluster/test_memory_snapshot.py` now shows it, as an expected failure. The test imitates the snapshot: it starts the server
from an old disk image, and lets Patroni adopt it without the check. Acknowledged rows were lost in its first run.

The rollback must end within the 10 s after which the standbys replace a silent primary. After that they follow a new timeline, and
the resumed machine can commit nothing.

## Options

None was built. All were judged by reading the sources.

| Option | Verdict |
|---|---|
| The standbys take the lease when they are ahead of the primary | It loses a race. A standby reconnects within 0.5 s, streams from the start of its segment, and overwrites the only copies. |
| A counter in memory and in etcd, with a restart when they differ | It detects every rollback, but loses the same race. |
| A jump of the clock | The guest's clock can resume where it stopped. |
| The backend remembers the highest WAL position | The primary passes that position again with other records. |
| Refuse replication connections in `pg_hba.conf` while both standbys stream, and admit one only after the counter is verified | This would close the race, and is the one to try. It puts etcd and the maintenance service into each reconnection of a standby, so it needs the failover tests and a real hypervisor. |
