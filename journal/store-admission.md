# The store admits a bounded amount of work

## Problem

With [three million collars and 36 nodes](three-million-collars.md), up to 789 connections saturated the primary, 82% of edits failed, and the store did not
recover while the load lasted.

`python -m benchmarks.load.saturated_store --store-cores 1` shows the same on one machine: 16 nodes with 48,000 collars, and a primary that is confined to one core.
In its first run, 10 s at 2 edits a second and 20 s at 30, each with ten reads, were followed by 30 s at 2. In the last 10 s, the median edit still took 19 s, and 14 of 251
receipts failed. About 50 sessions were running or waiting for an internal lock of the server throughout.

All figures here are single runs on a shared machine with 32 cores, at a load average of 50 to 100. Other work ran on the primary's core too.

## Result

One phase of 10 s at 30 edits and 300 reads a second, about three times the capacity, lies between phases at 2. Times are in ms. The last three rows differ only as named. The first also lacks
the cheaper receipts, reports and checks that were written at the same time, but its store was as busy as theirs before the overload.

| Version | Connections | Active sessions in the overload | Its edit p50 | Its read p50 | Its release p50 | Its receipt p99 | Receipts failed | Edit p50 in the next three phases |
|---|---|---|---|---|---|---|---|---|
| Before | 290 | 109 | 14,050 | 3,084 | 1,384 | 3,437 | 10 | 5,301; 1,477; 582 |
| After | 154 | 51 | 2,430 | 12,338 | 755 | 449 | 0 | 677; 189; 229 |
| After, with fixed limits | 155 | 58 | 1,646 | 8,175 | 755 | 878 | 0 | 310; 98; 117 |
| After, with API workers on all 16 nodes | 259 | 63 | 2,650 | 9,935 | 937 | 1,719 | 1 | 677; 115; 110 |

Reads pay for it: they are refused first, and return after their `Retry-After`, so a few still took 27 s in the next phase.

**At 16 nodes the adaptive limit gains nothing that this machine can resolve.** The small pools, the classes and the early refusal already hold the commit delay at about 60 ms, which is where
the limit begins to act. A trace showed only background work paced, at a tenth of a connection. The limit is for the clusters in which fixed pools add up to too much:

| 36 nodes on that one core, in two phases at 30 edits a second and the next | Active sessions | Release p50 | Receipt p99 | Receipts failed | Edit p50 |
|---|---|---|---|---|---|
| Fixed limits | 121; 133; 139 | 958; 1,215; 1,874 | 1,795; 1,646; 3,512 | 2 | 5,536; 8,000; 12,884 |
| Adaptive limits | 98; 89; 79 | 1,164; 771; 937 | 1,477; 1,756; 1,044 | 0 | 15,657; 24,147; 16,350 |

The limit protects urgent work, and edits pay for it. **Neither run recovered within 20 s**, because the fixed cost of 36 nodes alone fills one core, so nothing is left for the backlog of repeated
requests. That corresponds to 290 nodes on a primary of 8 cores. The floor of edits was a quarter of a connection then, and is now half of one, which was not measured.

The rows of the first table had targets of 60, 40 and 25 ms. They became 80, 60 and 40 when the store's `commit_delay` rose to 8 ms, since a healthy primary must not defer positions.

## What bounds the work

| Option | Verdict |
|---|---|
| A pooler in front of the primary | Not built. It has no priorities, preemption needs the server's pid, and the barrier needs a connection that is never replaced. |
| A semaphore of advisory locks in the server | Not built. The bound would be exact, but most sessions wait for their node, so its size follows neither from the cores nor from anything that a node knows. A paused node would keep its slots. |
| A budget that the coordinator divides | Not built. It needs the same signal, and a further exchange. |
| Each process limits itself by the latency of its own transactions | Not built. They differ a hundredfold in size, and include the node's own event loop. |
| Each process limits itself by the time of an empty commit, measured in the primary | Chosen. Every process sees the same figure, whatever its distance or its load. |

The barrier was that commit already. It now returns `clock_timestamp() - statement_timestamp()`, as the row count of a last statement, because asyncpg reports nothing else of a compound
statement. That makes each barrier two transactions in the server's statistics.

A limit of one transaction for each process would still grow with the cluster. So a limit can fall below one, and then inserts pauses. Each class has its own target, which gives a priority
across processes that never talk to each other. Each also has a floor, and a transaction stops counting after 0.5 s. Without that, one that waits for a lock would stop its process.

**Urgent work is not limited, so it still grows with the nodes**, by their fixed cost. The first version paced the contacts that change a status, and the owner's load of an edit. A receipt
can wait for both, and a release for the second, so both became urgent.

## What made an overload outlast its cause

| Cause | Change |
|---|---|
| A timeout discarded its connection, with its plans | The statement is cancelled and rolled back, and its slot is held until then. The server's own timeout, which ends the session, comes 0.5 s later. |
| Every urgent transaction of over 0.2 s opened a connection to look for its blockers | A process has one such connection. |
| A request waited 3 s for a connection, and was repeated after 1 s | A worker refuses it unrun while the queue of its class is older than 0.5 s, with a random `Retry-After` that grows with the refusals. An abandoned read is cancelled. |
| nginx passed a slow request to every node in turn | It stops after 13 s, which is three attempts. |
| A node's "round trip" included its wait for a connection, so a slow store looked like a slow link | The barrier's time in the server is subtracted. While most peers are paced, a handover waits 20 s instead of 4. |
| The [limit on API requests](overload-on-few-cores.md) lasted 30 s beyond an overload, also with idle cores | It needs the node to be waiting for a CPU. |

These were not measured one by one.

## Round trips

A single statement commits in one round trip, with settings that its session keeps. A read sends its barrier together with its COMMIT. BEGIN still has its own round trip, which also carries
every setting: asyncpg has no pipelining, and writing to its socket behind its back would save one round trip of each transaction.

## The API as a separate service, or a worker count

The review proposed a separate program. It would need its own view of the clock, of pauses and of the peers, all of which a node has, and `cluster.json` promises that every node answers. A node with
`CUESTA_API_WORKERS=0` that no load balancer lists has the same effect: the last row of the first table is the difference. It keeps one worker, for notifications, which also answers a request that
reaches it directly. It probes no load balancer either.

A node without API workers has at most 9 connections, and one with them 36. With 64 nodes, 11 of them with API workers, the peak was 648, against a limit of 913 that follows from the layout.
Forty nodes had peaked at 665 before. The aim of four to six for a node is met only by its main process: its worker adds two.

## Failures

Eight loopback hosts had 300,000 collars at 2,500 uplinks a second: three hosts of two nodes, and the replicated store with TLS. No final state was wrong.

| Fault | Target | Webhooks not normal for | Edits not normal for |
|---|---|---|---|
| A host of nodes is frozen | 5 s | 4 s, none failed | **21 s of the 25** |
| It resumes | | 3 s, none failed | |
| All nodes are killed and restarted | 30 s | 12 s | 11 s |
| The primary's host is frozen | 20 s | 17 s; only receipts failed | 15 s |
| Five minutes of old webhooks arrive in 13 s | 10 s after their end | 6 s after it, and 9 s more in two later periods, with no idle core; no live receipt failed | |

The frozen host also had a load balancer. Clients kept sending to it until their first timeout, after 12 s, and the other load balancers tested its node with one request in every 3 s. A client now sends new
requests elsewhere after 2 s of silence, and nginx tests every 10 s. **nginx still needs 6 s to give up on a silent node**, because it has no health checks and the database's timeout is 5 s. So the API
misses the 5 s.

On three cores, two nodes with 60,000 collars got 14,000 uplinks a second, over four times what they answered. No receipt, edit or release failed, and service was normal 1 s later.

### The cold start

**Wrong guess:** that 33 s for 170,000 collars was CPU time. A node needs 21 µs for a collar. It loaded one ranch at a time, and as many standby copies, before it opened its port.
With 100,000 collars in 240 ranches, behind a relay that adds at least 2 ms to a round trip, two alternating runs took:

| Ranches at once | Seconds |
|---|---|
| 1 | 8.5; 9.0 |
| 2 (chosen) | 6.5; 5.9 |
| 3 | 5.2; 4.9 |

Three would leave receipts too few of the five connections in a takeover. A cold start also opens the port after a second of standby copies, which halves its loads.
