# Three million collars on separate machines

## Question

With the new [control plane](control-plane.md), what does a cluster of 3,000,000 collars answer on separate machines, and what limits it next?

One machine cannot answer that: the backend may use 48 cores, the load generators need about 25 more, and loopback has neither round trips nor separate disks.

## Answer

**On 48 cores it answers at most 30,000 uplinks a second, and misses the latency targets at every rate.** The nodes' CPU time is the first limit. With twice the nodes it answers
52,500 of 54,000, but the primary is then saturated, most edits fail, and it does not recover while the load lasts. In both runs, every final state was correct.

| Target, on 48 cores | 0.4.2, 40 nodes | 0.4.2 without its relay | Run A, 18 nodes, 48 cores | Run B, 36 nodes, 64 cores and the ingresses |
|---|---|---|---|---|
| Nothing refused at 15,000 a second | 4,662 of 18,000 answered | 17,971 of 18,000 | **1.7% refused** | **0.4% refused** |
| Its enqueue p99 at most 50 ms | | | **511 ms** | **7.3 s** |
| Its edit p99 at most 300 ms | | p50 1.1 s | **1.5 s** | **39% fail** |
| 54,000 answered, for ten minutes | 16,588 of 72,000 | 47,532 | **23,675**, for 30 s | **52,454**, for 30 s |
| No receipt or escape refused there | | 640 | **15,646** | **125** |
| Every release there within 2 s | | p50 4.7 s | 0.96 s | **2.3 s** |
| Normal 10 s after three times the capacity | | Not in 2 minutes | After 1.8 times: webhooks in 9 s, **reads in over a minute** | **Not in 2 minutes** |
| Normal 5 s after a machine of nodes is killed | | 13,328 of 15,000 after 45 s | **30 s** | Not normal before the kill |

The runs of 0.4.2 had no TLS and no Patroni, and the first of them had 4,000,000 collars. ChirpStack, groups, consoles, a cold start and the loss of the primary were not run.

## Method

`cuesta bench --spec spec.json --collars 3000000 --warm-up --duration 30`, with the rates below and one edit for each 1,000 uplinks, or 50 a second at 54,000. Each layout ran once, at commit
4b7c1daa, with TLS, the replicated store and collars of protocol 2. PostgreSQL had 4 GB of cache, 8 GB of WAL and `pg_stat_statements`.

| Machines | Run A | Run B |
|---|---|---|
| Store | A primary of 8 cores, and two standbys of 4 | The same |
| Nodes | 3 of 8 cores, with 6 nodes each | 5 of those, and 2 of 4 cores with 3 nodes each |
| Ingresses | 2 of 4 cores, with 3 processes each | 3 processes on each generator machine |
| Load generators | 4 of 8 cores, with 6 generators each | The same |

They were virtual AMD EPYC machines with round trips of at least 2 ms, and **they were noisy**. Hosts withheld up to 47% of a machine's time in a phase, and one Python loop took 4.2 to 9.5 ms,
by machine and by the minute. The network's tunnels used about 0.4 cores of each. Registration took 200 s, and the warm-up 6 to 7 minutes.

Gateways' limits apply in real time, so the phases above 15,000 have fewer enqueues for each uplink than dawn. A release waits for the previous one, so a phase has only 2 to 29.

## Run A: 48 cores

| Offered per second | Answered | Refused | Receipts refused | Enqueue p50; p99, ms | Edit p50; p99, ms | Release p50; slowest, ms |
|---|---|---|---|---|---|---|
| 9,000 | 9,018 | 0.3% | 0 | 39; 569 | 723; 1,646 | 557; 1,576 |
| 15,000 | 14,771 | 1.7% | 0 | 53; 511 | 755; 1,509 | 582; 917 |
| 27,000 | 24,060 | 11% | 0 | 74; 823 | 897; 1,756 | 677; 1,164 |
| 36,000 | 30,114 | 16% | 0 | 110; 917 | 1,022; 2,650 | 663; 1,325 |
| 54,000 | 23,675 | 56% | 15,646 | 4,177; 6,169 | 1,354; 6,037 | 823; 958 |
| 15,000 | 13,629 | 9.1% | 736 | 39; 5,301 | 1,067; 2,890 | 771; 1,354 |
| 15,000 | 14,953 | 0.5% | 0 | 33; 250 | 635; 1,354 | 582; 805 |
| 15,000, six nodes killed after 5 s | 14,220 | 5.2% | 704 | 47; 1,719 | 788; 6,874 | 582; 1,139 |
| 15,000, on the other twelve | 15,024 | 0.03% | 1 | 38; 110 | 489; 917 | 394; 723 |

No edit failed. The p99 of status reads was 0.5 s before the overload, and 76 s and 46 s in the two phases after it.

| Offered | Ingress, µs per uplink | Nodes | API and load balancers | Store | All | Primary's sessions: running | Waiting for their node | For the standbys | For the WAL | Commits a second | WAL, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 9,000 | 239 | 1,160 | 121 | 533 | 2,052 | 5 | 37 | 5 | 2 | 979 | 13 |
| 15,000 | 171 | 788 | 107 | 391 | 1,457 | 7 | 55 | 9 | 4 | 1,267 | 16 |
| 27,000 | 154 | 552 | 96 | 278 | 1,081 | 9 | 87 | 14 | 8 | 1,536 | 19 |
| 36,000 | 145 | 472 | 89 | 242 | 948 | 13 | 107 | 19 | 8 | 1,508 | 17 |
| 54,000 | 197 | 611 | 134 | 313 | 1,255 | 14 | 135 | 23 | 10 | 1,577 | 14 |
| 15,000 | 244 | 911 | 124 | 545 | 1,823 | 12 | 71 | 32 | 8 | 1,295 | 54 |
| 15,000 | 188 | 765 | 113 | 467 | 1,534 | 10 | 50 | 16 | 7 | 1,649 | 28 |

The [estimated floor](where-the-time-goes.md) is 195 to 270 µs, so the best phase cost about four times that. Under one session waited for a lock, where 0.4.2 had 169.

## Run B: twice the nodes

This run asks what is left when nodes and ingresses have enough cores. It had two handicaps. The warm-up outran the store, so first contacts, which cost twice as much as later ones, were still being written
four minutes into the load. And the primary's host withheld 28% of its time in the second phase, in which edits began to fail. **So it shows that the store does not recover, and not the rate at which it saturates.**

| Offered per second | Answered | Refused | Receipts refused | Enqueue p50; p99, ms | Edits failed | Release p50; slowest, ms |
|---|---|---|---|---|---|---|
| 9,000 | 8,993 | 0.0% | 0 | 65; 3,668 | 1% | 692; 2,327 |
| 15,000 | 14,958 | 0.4% | 583 | 23; 7,336 | 39% | 5,301; 11,561 |
| 27,000 | 26,816 | 0.7% | 91 | 57; 6,874 | 73% | 2,430; 3,292 |
| 36,000 | 35,753 | 0.6% | 133 | 73; 4,088 | 79% | 1,834; 5,781 |
| 54,000 | 52,454 | 2.7% | 125 | 142; 2,709 | 82% | 1,542; 2,278 |
| 15,000 | 14,950 | 0.2% | 538 | 34; 5,417 | 78% | 1,542; 2,484 |
| 15,000 | 14,728 | 1.9% | 1,402 | 54; 6,583 | 57% | 2,134; 2,650 |
| 15,000, six nodes killed after 5 s | 14,079 | 6.1% | 794 | 37; 3,748 | 44% | 1,269; 1,646 |
| 15,000, on the other thirty | 14,580 | 2.8% | 497 | 27; 1,067 | 48% | 1,044; 1,477 |

| Offered | Ingress, µs per uplink | Nodes | API and load balancers | Store | All | Primary's sessions: running | Waiting for their node | For the standbys | For the WAL | Commits a second | WAL, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 9,000 | 376 | 1,379 | 127 | 774 | 2,656 | 16 | 90 | 25 | 9 | 1,307 | 15 |
| 15,000 | 238 | 1,000 | 129 | 406 | 1,774 | 18 | 339 | 74 | 11 | 965 | 8 |
| 27,000 | 164 | 679 | 131 | 255 | 1,229 | 19 | 309 | 70 | 10 | 1,291 | 9 |
| 36,000 | 143 | 595 | 144 | 204 | 1,087 | 18 | 187 | 53 | 15 | 1,686 | 13 |
| 54,000 | 120 | 456 | 115 | 139 | 831 | 19 | 166 | 45 | 19 | 1,565 | 14 |
| 15,000 | 245 | 1,145 | 423 | 485 | 2,299 | 16 | 148 | 64 | 12 | 1,543 | 21 |
| 15,000 | 270 | 1,275 | 654 | 499 | 2,698 | 17 | 120 | 170 | 9 | 1,114 | 38 |

At 1,500 uplinks a second offered to each node, the nodes' cost was 552 µs with 18 and 456 µs with 36, so it no longer grows with the cluster.

## Where the machines' time went

The percentages are shares of the machines' cores. "Other" is the kernel, the tunnels and the measurements.

| Run and rate | Machines | Services | Other | Withheld | Disk wait | Idle | Processes waiting for a core | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|
| A, 15,000 | Primary | 60% | 14% | 2% | 0% | 24% | 6 | 41 |
| | Standbys | 12% | 8% | 8% | 2% | 70% | 0 | 0 |
| | Nodes | 55% | 7% | 16% | 0% | 22% | 4 | 18 |
| | Ingresses | 32% | 15% | 22% | 0% | 31% | 1 | 8 |
| A, 54,000 | Primary | 81% | 13% | 1% | 0% | 5% | 37 | 40 |
| | Standbys | 12% | 6% | 10% | 1% | 70% | 0 | 0 |
| | Nodes | 73% | 8% | 4% | 0% | 15% | 8 | 24 |
| | Ingresses | 58% | 22% | 9% | 0% | 11% | 1 | 20 |
| | Generators | 38% | 7% | 10% | 0% | 45% | 1 | 110 |
| B, 15,000 | Primary | 69% | 0% | 28% | 0% | 3% | 16 | 21 |
| | Nodes | 35% | 7% | 17% | 0% | 41% | 5 | 14 |
| B, 54,000 | Primary | 81% | 10% | 5% | 0% | 3% | 50 | 34 |
| | Nodes | 62% | 8% | 16% | 0% | 15% | 15 | 24 |
| | Generators and ingresses | 61% | 3% | 6% | 0% | 29% | 6 | 23 |

The machines compute. Neither disks nor the network's bandwidth limit them.

## Why it breaks

**The slowest machine refuses first.** At 9,000 a second, its nodes used 0.78 cores each and the others 0.48. The ingresses' logs attribute 95% of run A's shed webhooks to it. The placement
equalizes webhook rates, not busy time, and discards measurements during an overload, so at most one cell moved during the load. The last phase was the best although it had a third fewer nodes; hosts withheld only 1% of their time then.

**A node's cost is flat.** From 9,000 to 36,000 offered, the nodes went from 10.5 to 14.2 cores, so much of their cost does not follow the uplinks. In a profile of 753 samples at 36,000, handling webhooks took 29%
and periodic tasks 22%, and no function of ours had over 3.3%. Part of the profile's stacks were incomplete.

**At 54,000, run A's last eight seconds answered almost nothing in time.** By their traffic, the six ingress processes took about 42,000 webhooks a second. The rest waited in the generators, which have 14,000 connections and a FIFO queue,
until all had reached the 5 s timeout. A webhook that an ingress has not read has no priority, so receipts were lost too. The depth of this collapse is partly the generators' doing. Twelve ingress processes, in run B, had none.

**The store admits work in proportion to the nodes.** In run A at 15,000, the primary ran 7,800 statements a second. The upsert of contacts had 24% of their time, the progress of edits 11%, loads of collars 10%, and the poll
for rollouts, `list_ranches_to_check`, 7%. In run B, up to 789 connections kept 16 to 50 processes waiting for its 8 cores, and the phases completed no more commits than run A's. Three things then sustained the overload:

- The nodes kept writing deferred contacts, whose statements had 40% of the time while edits failed. Their backlog is paced by the node's load, not the store's.
- Clients repeated their API requests. The nodes logged 185,000 as unavailable in one minute, in which about 10,000 were offered, and the API's cost rose fivefold. The last request ended 93 s after the load.
- Healthy nodes stopped serving eight times, so others had to load their ranches. The rule that compares database round trips with a peer's would explain that, but the cause was not traced.

**A standby could share its owner's machine.** After run A's kill, about 1,500 webhooks a second were refused, falling to none in 30 s, because their ranches were not loaded. With 5 of a node's 17 peers on its machine, 9.8% of the ranches
should lose both copies, or 1,470 webhooks a second. Run B's table had 894 such ranches of 7,201. Its coordinator was restarted during the warm-up with a placement that prefers another host, and then had none. The gain after a kill is
**not measured**, because run B's store was saturated. That one node needed 33 s to restart, above the target of 30 s for a cold start.

Until the first automatic ANALYZE of `edits`, a reused plan of `fetch_assignments` took 14 ms, and over a third of the statements' time. That lasted about a minute, and only a new database has it.

## The next three things to fix

1. **Bound the store's work for the whole cluster.** Limit concurrent transactions by the primary's cores, not by the number of nodes. Pace deferred contacts and API retries by the store's latency, and hand over no ranch because the store is slow for all.
   Then replace the upsert of each contact. Until then, more nodes can make the cluster worse.
2. **Take round trips out of an edit.** Its p50 was 0.5 to 0.75 s at the lowest loads, against 0.1 s on one machine, and most of the primary's active sessions wait for their node. Count its statements first; that was not done here.
3. **Lower a node's fixed cost, and balance by busy time.** Periodic tasks should visit what changed, not every ranch, and a slow machine should lose cells. Give the ingresses at least twelve processes for 54,000 a second.

The next run should wait until the warm-up's contacts are written, and kill a machine before any overload.
