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
