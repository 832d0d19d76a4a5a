# Where the backend's time goes on one machine

`cuesta bench --collars 250000 --nodes 4 --rate 3750 --rate 3750 --duration 20 --warm-up` at commit 06fc6716, with TLS and the replicated store. That is a quarter of the run with a million
collars. The machine has 32 AMD EPYC cores, of which other programs used 17, so the CPU times are sound and the latencies are upper bounds. The figures are those of the second
phase of one run. All 74,952 uplinks were answered, and every final state was correct.

| | Cores | µs for each uplink | Estimated floor in Python, µs |
|---|---|---|---|
| Ingress | 0.86 | 229 | 35 to 50 |
| Nodes' main processes | 2.30 | 613 | 110 to 150, with the API |
| API and load balancers | 0.22 | 59 | |
| Store, all three servers | 1.30 | 348 | 50 to 70 |
| **All services** | **4.68** | **1,248** | **195 to 270** |
| Load generators | 1.08 | 288 | |
| Withheld by the host | 0.16 | | |
| Waiting for a core, in processes | 0.83 | | |
| The primary's sessions: waiting for their node within a transaction | 1.03 | | |
| The same: running | 0.88 | | |
| The same: waiting for the WAL's write and flush | 0.85 | | |
| The same: waiting for the standbys | 0.37 | | |

The floor is an estimate from microbenchmarks of each step of an uplink. The primary wrote 2.1 MB of WAL and made 425 commits a second, on 79 connections. The machine's traffic of
27 MB/s and its disk, 29% busy, include the other programs.

| Request | p50, ms | p99, ms |
|---|---|---|
| Uplink | 25 | 115 |
| Enqueue | 16 | 57 |
| Receipt | 79 | 197 |
| Edit | 103 | 317 |
| Release, of 20 | 74 | 189 |

## What it says

The machines compute; they do not wait for each other. The busiest node's main process used 0.59 cores, the primary had three active sessions on average, and no row or advisory lock was among its waits.
The cost is five times the floor, and half of it is in the nodes. The cause of the slowest 1% was not measured.

An uplink's cost depends on the load of each process, so only runs of equal size can be compared. With the same tool:

| Nodes | Uplinks a second | µs for each, all services |
|---|---|---|
| 4, with one database server and no TLS | 500; 2,500; 5,000; 7,000 | 5,196; 1,528; 947; 750 |
| 3 | 3,750 | 1,061 |
| 4 | 3,750 | 1,248 |
| 64, before the control plane was rebuilt | 500 | 34,548 |

The first row fits a fixed 2.4 cores and 400 to 500 µs for each uplink. In the last, each node used 0.2 cores for eight uplinks a second, and the nodes had 934 connections and made 3,718
commits a second. That shows the cost of a large cluster on one machine, with only 20,000 collars.

With three nodes, and other programs on 25 cores, the first phase refused 6% of its uplinks. Eight times as many of the primary's sessions as in the table then waited for their nodes. No
service's CPU time showed why, so the report gained the number of processes that wait for a core.
