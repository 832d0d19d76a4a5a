# Supervising the local cluster

## Problem

No process may survive `cuesta cluster up`, even after SIGKILL. That includes paused processes, nginx workers,
and the postmaster, which Patroni detaches. The command also has to work as root below a 0700 directory,
although PostgreSQL refuses to run as root.

## Ending processes

| Option | Result |
|---|---|
| Parent death signal on each child | Not built: it is cleared on fork, so it misses workers and the postmaster. |
| Process groups | Not built: the postmaster and its children call setsid. |
| Reading `postmaster.pid` | Not built: the file is absent during initdb, a base backup or a rewind, and nothing reads it after SIGKILL. |
| PID namespace or cgroup | Not built: ordinary users and default containers often cannot create them. |
| One subreaper process per service | Chosen. Orphans remain its descendants, so one tree walk serves clean-up, kill and pause. |

Signalling only Patroni's descendants makes the postmaster test in `tests/cluster/test_replication.py` fail.
The reapers are also all that runs after SIGKILL of the command, so they remove `cluster.json`.

## Dropping root below a private directory

Changing the modes of the ancestors would expose `/root`, moving the data would break `--data-dir`, and
CAP_DAC_OVERRIDE would undo the privilege drop. Instead the child enters its directory before it changes user,
and names it through `/proc`. That worked at once for PostgreSQL. Patroni failed with `PermissionError`,
because it calls `realpath` before it writes `postgresql.conf`; a two-line `sitecustomize` stops that.
Production hosts need none of this.

That path contains Patroni's pid, and `postmaster.opts` and `postgresql.conf` store it. After a restart,
single-user crash recovery failed with `could not access the server configuration file`. Updating the pid in both
files fixed that, and became unnecessary once that recovery was [skipped](old-disks.md#no-single-user-crash-recovery).
`/proc/self` is no alternative, because Patroni closes its children's descriptors.

## A wrong guess

`find_replica` hung for ever in two of four early runs, and Patroni was the first suspect. Its logs were clean.
The HTTP client (pyreqwest 0.17) discards a cancellation that races with a response: 114 of 500 in a tight
loop. Probes now run in a shielded task.
