# Power loss and one-way partitions on separate machines

## Question

Do P1 (durability) and P3 (true status) survive real power loss and one-way partitions, on three hosts
installed by the deployment guide?

One machine cannot answer it. SIGKILL leaves the page cache intact, so a missing fsync goes unnoticed. The
partition proxy works on TCP streams, so it cannot drop the packets of one direction. The smallest cluster
that answers it has three 2-core hosts and a fourth for the load.

## Method

Three virtual machines (2 AMD EPYC cores, 8 GiB) and a 4-core load host, at commit 07d220b. Their network is a
tunnel that runs on the same cores, and used more CPU time than the backend on the host that was inspected.
A power loss discards all unsynced writes. The hosts got the rendered files, accounts and permissions of the
guide. They had no registry and no running systemd, so `/opt/cuesta` was installed elsewhere and copied, and a
script ran each unit's command as its user. The units passed `systemd-analyze verify`, but their sandboxing
directives were not exercised.

`cuesta bench` sent 3,300 webhooks/s for 60,000 collars through a load balancer on the load host.
`benchmarks/promise_probe.py` saved and acknowledged edits and polled status on each node directly.

## Answer: yes, in one run of seven faults

| Fault | Longest interval without a saved edit |
|---|---|
| Silent power loss of the primary's machine, 35 s | 25.9 s |
| All that the primary's machine sends is lost, 35 s | 28.3 s |
| All that is sent to the primary's machine is lost, 35 s | 26.8 s |
| All that it sends to the other two is lost, while clients reach all three, 35 s | 25.2 s |
| All that one standby sends to the primary is lost, 20 s | 6.5 s |
| Power loss of all three machines, restarted after 3 s, twice | 24.3 s, 15.8 s |

The probe read back all of its 2,172 edits, and none of its 12,493 status reads was stale or false. The final
state of all 60,000 collars was correct. 169,640 of 1,304,527 webhooks failed (69,161 without a response,
100,479 with 503). That includes the two total outages; the run did not attribute them to faults.

## Latency with one machine down

A second run on an empty database, in phases of 30 s at 3,300 webhooks/s. The target is a p99 of 50 ms.

| State | Webhook p99 per phase, in ms | Failed webhooks |
|---|---|---|
| Three machines | 25.2 (15.3 in an earlier run) | 0 |
| The primary's machine loses power silently; failover | 1,874 and 82.8 | 186, with 503 |
| Two machines | 58.6, 17.8, 43.3, 14.0, 34.8 | 0 |

Four of the five phases on two machines met the target; the first after the failover missed it. No host used
more than 905 MiB when sampled after the runs, without page cache.

## Changes to the guide

Disk replacement, switchover, backup and pruning worked as written. The guide had implied that a failover
takes only the 20 s lease, and did not mention the webhook delay after a silent failure or a power loss of all
machines. It now does.

## Repetition with the new start procedure and webhook path

The machines and the method were the same. Three runs shared one database, and each added 60,000 collars.
Runs 1 (latency) and 2 (faults) used commit 9c94d28. Run 3 (both) used 308995b with the nginx fix below.

P1 and P3 held: all 4,392 edits were read back, none of 24,984 status reads was stale or false, and every
collar's final state was correct in each run. No host used more than 1,159 MiB, sampled each second without page cache.

| Fault | Longest interval without a saved edit, run 2 | Run 3 |
|---|---|---|
| Silent power loss of the primary's machine | **42.7 s** | **42.3 s** |
| All that it sends is lost | 29.3 s | |
| All that is sent to it is lost | 26.9 s | |
| All that it sends to the other two is lost | 26.9 s | |
| Power loss of all three machines, twice | 24.4 s, 16.9 s | 23.3 s (3 s before the load began), 26.1 s |

| Webhook p99 per phase, in ms | Run 1 | Run 3 |
|---|---|---|
| Two total outages | | Three phases with 148,847 failures |
| Three machines | 12.1 | 57.3, 47.2 (just after the outages, with the probe) |
| The primary's machine loses power silently; failover | 2,044, 38.8 (255 failures) | 2,828, over 1% failed, 206 (2,442 failures) |
| Two machines, no failures | 34.8, 11.3, 27.4, 12.1, 28.7, 17.8, 26.9 | 24.6, 34.8, 24.6, 27.4, **79.3** |

Eleven of twelve phases on two machines met the target. The slow seconds of the other were its last 12, in which
CPU steal time on the primary's machine was 0.84 cores, against 0.01 before.

### Fixed: webhooks did not recover from a total outage

In run 2, nearly all webhooks failed from the first total outage until the load ended 165 s later, while the nodes
answered the probe. The network server's nginx used a whole core, and logged `Cannot assign requested address`;
its host had 43,279 sockets in TIME_WAIT. Its fallback upstream had only the default connection pool, so it closed most
connections after one webhook. Scarce ephemeral ports made `connect` slow, clients timed out, and each timeout closed
another connection to a node.

The fallback now has the same pool as the main upstream, and a client's timeout no longer closes the connection.
In run 3, failures ended 24 s and 30 s after the two outages, with at most 8,145 sockets in TIME_WAIT under load.
The two changes were not measured separately.

### Open: a rewind delays the failover beyond 30 s

In two of six failovers, both after a silent power loss, the asynchronous standby had to be rewound; in run 2 it
was 832 bytes ahead of the promoted one. Commits waited for its `pg_rewind`, which took 11 s and 13 s. That program
copies all of `pg_wal`, which had not reached `wal_keep_size`, so an older installation can wait longer.

`synchronous_node_count: 2` should avoid it, because Patroni would promote the more advanced standby. It was not tried:
the start procedure assumes one name in the sync key, and the failure of either standby would block commits for 5 s.
