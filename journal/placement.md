# Placing cells on nodes

## Problem

Owners came from the hash ring of nginx. It knew neither load nor cells, so the busiest node saturated first, and nodes forwarded
the webhooks of ranches that shared a gateway with another node's.

## Options

| Option | Result |
|---|---|
| A hash of the cell id | It needs no table, and is uneven (below). It remains the rule for a new cell, and for one whose two nodes have both failed. |
| A table in etcd | Not built: `cuesta serve` runs against any PostgreSQL, and nodes have no access to etcd. |
| One versioned row in PostgreSQL, which nodes pass on to each other and to ingresses (chosen) | A failover only skips the failed node, so it needs no write. |

This is the busiest node's load over the mean, calculated for ten draws of log-normal cell sizes.

| Nodes | Cells | By hash | Balanced | Moves |
|---|---|---|---|---|
| 3 | 47 | 1.08 to 1.56 | 1.00 to 1.06 | 1 to 4 |
| 8 | 384 | 1.15 to 1.27 | 1.03 to 1.05 | 3 to 7 |
| 10 | 800 | 1.14 to 1.31 | 1.03 to 1.05 | 5 to 15 |

Its gain was not measured alone on a cluster. With it, eight nodes took 20,000 uplinks a second before their first refusal, and two took
6,000: 3.3 times as many, against a target of 3.6. On that machine, a busy loop takes half as long again when all 32 cores work.

## What keeps cells still

- A move loses the owner's knowledge of fragments in flight. So a cell in a rollout moves only to a node that lacks its share of collars.
- Counts from an overload or a pause are discarded, so neither moves a cell. Forbidding all moves during an overload was rejected,
  because a host that is added to end one must get cells.
- The target first becomes the standby, and so loads the cell before it owns it.
- The simulator's probes assumed that a ranch stays on its node. They now check that before each fault.

## On separate machines

The question was whether a host can join, and another fall silent, without a long gap in delivery. One machine cannot drop unsynced
writes. Three 2-core hosts ran their rendered units' commands, without systemd, under 60,000 collars at 1,100 uplinks a second, 24 probe
ranches and the promise probe. A fourth was added, and 11 cells moved to it. The first host, which coordinated the placement, was then
frozen for about 10 s and lost its power.

Its probe ranches got no enqueue for 3.3 to 3.6 s, and no edit was saved for 6.4 s. The 1,776 edits and 11,457 reads of the promise probe
had no violation, and every collar ended correct. But 8% of all webhooks got 503, from the first second on.
The ingress's log names one node, whose host also had the database primary and the network's tunnel. Balancing assumes equal capacities,
so it did not relieve that node. Also, no edit was saved for 35 s at the end of the run, [probably because of the client](database-failover.md#the-gap-of-35-s-was-the-clients).

## A slow machine

On [separate machines](three-million-collars.md), 95% of the shed webhooks were one slow machine's. Rates were equal, and an overload discarded all measurements.

| Option | Verdict |
|---|---|
| Divide a node's busy time among its cells, and balance that | Not built. From 9,000 to 36,000 uplinks a second, the nodes' time rose by only 35%, so a cell's share predicts nothing. A new node has no figure at all. |
| A capacity for each node, which falls while it is saturated and its peers are not | Chosen. It is set below the node's present share, so it stops falling while no cell can move, and a wrong rate only costs another step. |

Two of six nodes were confined to one core with three busy loops, at 8,000 uplinks a second. The first rule, 20 points more busy time than the median node, moved 13 cells from them in 50 s, and the shed
webhooks fell from 17% to between 4% and 8%. It paused whenever the other nodes were busy too, and each step was barely beyond the tolerance. So a node that sheds while most do not now counts as slow by itself, and takes larger steps.
In the same test, it moved 26 cells between 10 and 20 s after the slowdown. The shed share was 13%, 6% and 0.4% in the first three periods of 10 s, and then none.

On separate machines with three million collars, complete loads then read 743,000 rows in one minute, 15% of the primary's time, and the coordinator spent a fifth of its node on the placement. The nodes' logs were not kept,
so it is not known whether one slow machine was being relieved or capacities oscillated. Moves now have a budget of 2,000 collars a second unless a node sheds, and no moves are selected while it is spent. With 7,200 ranches
on 15 nodes, placing them fell from 9.1 to 2.3 ms, and summing their loads from 9.2 to 5.1. The budget's effect on that cluster was not measured.

## Capacities that swung

With [three million collars](three-million-collars-faults.md), 616 moves carried 1,131,000 collars in 810 s. The rules explain four causes, which were not measured one by one:

| Cause | Now |
|---|---|
| A capacity returned to 1 within 70 s whenever its node was less than half busy, which is the very state that relief produces, and that of every node at night. | It rises only while the node is 20 points less busy than the median one. Between that and 20 points busier, nothing changes. |
| A move's target is busy loading, so it became the next slow node. | A report that has a complete load is no evidence, unless the node sheds. Nor is the minute after a failure. |
| In a backlog some node always sheds first, and shedding lifted the budget of moves. | Shedding is no evidence while the cluster gets over twice its usual rate. |
| A new coordinator began with equal capacities. | They are stored with the placement. |

| Rejected | Why |
|---|---|
| Time a fixed loop on each node, so that there is no feedback | It would miss a machine that is crowded only under load, as most slow ones were. Not built. |
| No moves while the median node is saturated | That was the first rule, which left a shedding node unrelieved. |
| Derive the capacities from the stored shares | A new node's empty share would look like a slow one's. |

The next run had about 100 moves in 600 s with five faults, most of them from a machine that lost 45% of its time to its host. It had no backlog.

## Moves that refused webhooks

A move ended one interval after it began, whether or not the target had loaded the cell. The coordinator now asks the target. **Wrong guess:** that this was the only path.
The next run still logged "is not loaded yet", during its warm-up: a ranch that joins a cell, because of a newly shared gateway, got that cell's owner in one step.
So the coordinator no longer prepares *moves*. It computes the table that it wants, and defers every change of an acting owner in it until the target confirms.

The same kind had two more members. A node that had handed over its ranches, for a wrong clock or a lost link, released their copies, and got them back unloaded; it now keeps them.
And a node was live again as soon as it was heard after a partition, seconds before its database connections worked. It cannot decide that itself: on a machine that is cut off, the nodes still hear
each other, and cannot tell a partition from a database outage. So each ingress and peer decides, from a flag in the status.
