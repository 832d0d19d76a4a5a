# Queued reports held the senders' connections

## Problem

At 90,000 uplinks a second on [48 cores](three-million-collars-faults.md), 78% of the receipts failed although the ingress machines were 43% idle. A network server has a limited pool of connections,
and a webhook that waits for one has no priority. Each of the 14,000 connections was held for 0.25 s, so only 55,000 webhooks a second reached an ingress.

**Wrong guess:** that the limit of 64 webhooks for a shedding queue was too high. That limit hardly applied. For fairness, a ranch with no waiting webhook was always admitted, and a node has
hundreds of ranches. So most idle reports joined the queue, and were refused only by its timeout of 0.15 s and the next tick.
The early refusal did not trigger because it answers another condition: the ingress processes were not saturated.

## Design

While a sender's queue sheds, it holds as many reports as its node took from that sender in the previous tick of 50 ms. The limit falls by at most a quarter in each tick, and is at least two.
All queues together then hold the cluster's throughput times 50 ms, or about 1,750 connections at 35,000 a second, whatever the number of processes, nodes and ranches.

A report beyond the limit is refused at once, unless it displaces one of a lower priority, or one of a ranch that has several waiting. Receipts and escapes are not subject to this limit.

| Option | Verdict |
|---|---|
| Refuse every idle report for which there is no credit | One ranch's flood would take all credit from the others. |
| A smaller fixed length | The total still grows with processes times nodes. |
| Count only the webhooks that leave the queue, and follow each tick exactly | The first version. It ignored those that bypass the queue, and one stalled tick closed the queue. |
| Drop the early refusal | It doubles the flood that a saturated ingress [survives](transport-cost.md#a-saturated-ingress). It stays, and shares `SheddingState` with the queues instead of restating their rule. |

## Reproduction

`cuesta bench --collars 100000 --nodes 1 --database-nodes 1 --rate 1500 --rate 8000 --rate 8000 --edit-rate 1 --duration 12`, with `MAX_CONNECTION_COUNT` of the load generator set to 800.
Each row is one run on a busy machine, where the node carried about 2,000 uplinks a second. The figures cover the two phases at 8,000.

| Version | Receipts failed | Receipt p99 in each phase | Enqueues |
|---|---|---|---|
| Before | 1,690 of 2,263 | Timeout | 1,915 |
| First version | 0 of 5,790 | 0.63 s; 0.28 s | 12,948 |
| Final version, with the machine about twice as loaded | 0 of 3,921 | 0.96 s; 0.40 s | 8,115 |

`tests/node/test_admission.py` has the same case in simulated time, with twelve queues and 500 ranches. These runs do not replace one at 90,000 a second.

## What remains

A first backlog is still waited out for 1.5 s, in which the pool can be exhausted. A pool that is smaller than about 25 ms of the nodes' work builds no queue in the backend, so its backlog stays invisible.
