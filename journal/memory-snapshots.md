# A primary that resumed from a memory snapshot lost commits

This was known from the design of the [start check](old-disks.md#cost-and-limits), which a resumed machine does not run. If the
rollback ended before the standbys had replaced the silent primary, they reconnected within 0.5 s, streamed from the start of their
segment, and overwrote the only copies of the later commits.

Release 0.4 guarded the primary, which took three patches and left two cases open. [The standbys now guard themselves](#the-standby-decides).

## The first design: a guard on the primary

Only the last option was built. The others were judged by reading the sources.

| Option | Verdict |
|---|---|
| The standbys take the lease when they are ahead of the primary | It loses the race with their reconnection. |
| A counter in memory and in etcd, with a restart when they differ | It detects every rollback, but loses the same race. |
| A jump of the clock | The guest's clock can resume where it stopped. |
| The backend remembers the highest WAL position | The primary passes that position again with other records. |
| A check in the standby's `restore_command`, which precedes each connection | It must block while the primary is unreachable, which also blocks replay and promotion. |
| Refuse replication connections in `pg_hba.conf` while both standbys stream | Chosen. The refusal is part of the snapshot, so there is no race. |

When a standby's connection ends, the primary compares each standby's last segment with its own, and then admits them. That needs no
counter and no etcd. If a standby has WAL that it lacks, it gives the lease to the most advanced one, and has itself copied again.
A rewind would be wrong, because `pg_rewind` assumes equal WAL up to the fork of the timelines.

The first draft compared the bytes before a standby's replayed position. After a switch of segments, that position can lie in pages
that were never received, so a healthy primary would have been replaced. It also trusted a standby of an earlier timeline.

At first only the primary's maintenance service admitted the standbys. An independent reviewer stopped it and broke both connections,
which stopped all writes. A failover would not be safe there, because Patroni has by then dropped both synchronous standbys. A standby
that is refused for 3 to 6 s now makes the same comparison, and ends the refusal through SQL.

The resumed primary would also upload its own version of a segment over the archived one. An upload therefore no longer replaces a
segment, unless another promotion has since taken the same timeline.

### A snapshot while a standby was down

In release 0.4.0 the absence of one standby ended the refusal for both, so a snapshot of that time had none. A developer's test then lost
acknowledged rows. The primary now admits only the host of a standby whose Patroni answers and which does not stream.

### The demoted primary admitted its successor

On a loaded machine, the test with three healthy nodes once lost every row after its snapshot, although the lease had been handed over.
Delaying the standbys' Patroni reproduced that. The demotion restarted the former primary, which emptied its rules. The successor, not
yet promoted, streamed from it, overwrote its own WAL, and crashed in the promotion. A detected rollback now leaves a file in the data
directory, with which a restart keeps the rules. The copy removes that file.

### The lease went to a standby that lacked commits

A developer's test stopped one standby, saved more rows, and then resumed the snapshot with only that standby running. Its WAL exposed
the rollback, so it got the lease, and the rows on the other standby were lost. With one standby absent, the lease now goes only to one
that etcd's sync key named last. The resumed Patroni empties that key within a second, so its earlier revisions are read. Otherwise
writes wait for the absent machine. Standbys are also compared only once they have replayed all their WAL.

### What it left open

A standby reconnects up to 0.5 s later. If the other machine is silent, two or three probes of 3 s each time out first, and writes wait.
A returning standby's first connection can be refused, and Patroni repeats it. `pg_basebackup` from another database host is refused.

A snapshot that was taken while a standby was admitted, as during its copy, still lets that standby overwrite its WAL. No rule on the
primary can prevent that, because the state that admits a connection once admits it again after a rollback. It needs the check on the
standby that the table rejects. Also unprotected is a rollback while no standby with any later WAL answers. The primary and the
other standby then have the same disks as after a plain failure of the absent one, which must not stop writes.

## The standby decides

Any state on the primary is part of the snapshot, so the refusal has to be on the standby. PostgreSQL has no hook before a WAL receiver
connects. These were considered by reading its source, and the last was built:

| Option | Verdict |
|---|---|
| `restore_command` compares the WAL | It also runs for each segment of a local replay, which a silent primary would delay by a timeout each. |
| A proxy on the standby | It puts Python into every commit, and Patroni chooses the address. |
| A password or slot name for one use | Patroni owns both. |
| A FIFO as libpq's service file, so that the receiver blocks until it is checked | A dead checker would block the promotion too. |
| A service file that exists for one second after each comparison | Chosen. Without it the receiver fails at once, and replay and promotion go on. |

`postgres.sh` sets `PGSERVICEFILE` for the server alone, so Patroni's own connections and `pg_basebackup` are not affected. A disconnected
standby hashes the last two pages of WAL on its disk, and asks the leader whether it has the same bytes. That needs no running server,
and does not depend on the progress of the replay. If the primary of its own timeline lacks them, and this node is one of the last
synchronous standbys, it takes the lease.

This removed the rules in `pg_hba.conf`, their fallback for a stopped maintenance service, the marker file, the survey for a successor, and the
separate test for [divergence before a fork](bugs/diverged-before-the-fork.md). A stopped maintenance service now keeps only its own standby from
reconnecting. Instead of the marker, `pg_rewind.sh` checks its result: a rewind is valid if the source's WAL has its checkpoint.

### A standby that is absent

If the only standby with the later commits is down, the other one finds nothing wrong. The first idea was to refuse every standby that
was not synchronous until the absent one returns. That is exact, but any overlap of two standbys' failures would then need an operator.

Instead, a sole synchronous standby writes its hash to etcd every second, as a *witness*, and no standby follows a leader that lacks it.
Such a leader can still be demoted and elected again, and Patroni would then rewind the complete copy. `pre_promote.sh` therefore holds its
promotion until the standby returns and takes the lease.

### Both standbys are absent

At first two synchronous standbys wrote no witness, because one of them can have unconfirmed WAL that the other lacks, which would block an ordinary
failover. A test then lost rows: both standbys' servers were down, etcd kept its quorum, and the resumed server restarted. It was elected on a new
timeline, and they were rewound.

The objection holds only for one standby's own position. The first standby by name now asks the other for its position, and records the lower one.
Every node that can be promoted has that WAL.

### Cost and limits

A standby reconnects up to about 0.5 s later, and only while etcd has a quorum. Each refused attempt logs that the service file was not found.
The witness costs one write to etcd a second. In `python -m benchmarks.database_failover`, the gap after a fault of the
primary was 11.0 to 13.9 s, against 10.4 to 12.5 s before; one run each, on different machines.

Two windows remain, of about a second each. A standby can connect unchecked to a machine that stops and resumes within its permit, or within
the 5 s of a connection attempt that began just as the machine stopped. And a snapshot from the last second before the synchronous standbys
fail can precede commits that no witness covers. Only the failed machines knew of these commits, so closing that window would take a write to etcd for each commit.

## Tests

`tests/cluster/test_memory_snapshot.py` imitates the snapshot: it starts the server from an old disk image, and lets Patroni adopt it
without the check. Its two expected failures now pass. The one with a stopped standby had expected writes to go on without that standby, which no
fix can allow. It now requires that nothing is acknowledged until the standby returns, and waits for one witness after the snapshot.
No real hypervisor was tried.
