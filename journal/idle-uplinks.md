# Why a faster idle path cannot reach a third of the cost

## Problem

An uplink cost [819 µs](transport-cost.md#a-million-collars), of which 431 were in the nodes and 140 in the ingress. The target is 0.35 times release 0.4.2's cost.
The plan was to carry idle reports as packed records, and to handle them in columns without touching their collars' objects. **That was not built, and the target is missed.**

Except for [the result](#a-million-collars), figures are from one machine with 32 AMD EPYC cores at a load average of 35 to 100. Variants ran at the same time, with one node, 60,000 to 100,000 collars
and 1,500 uplinks a second. The load generator's CPU time served as the control, and agreed within 6%.

## Where the time goes

**Wrong guess:** that four of five uplinks are idle. In the benchmark's dawn, 58% are. The others are from collars that await a fence, or have just confirmed one. The CPU time of each call of
`RanchReconciler.handle_event` in a running node, over 45 s and before any change:

| Event | Per 100 uplinks | µs each | µs per uplink |
|---|---|---|---|
| An idle report on the short path | 58 | 61 | 35 |
| An idle report on the full path | 4 | 128 | 5 |
| A waiting collar that gets no fragment | 24 | 195 | 47 |
| A waiting collar that gets one | 10 | 345 | 34 |
| A receipt | 4 | 285 | 11 |
| A sent event | 9 | 60 | 5 |

With its share of messages, routing and contacts, an idle report cost an estimated 130 µs, and all idle reports a quarter of the node's 310. So even a free idle path leaves 0.75.
Columns would not have been free either. Each report's contact is written within 0.5 s with the collar's encoded uplink order, which needs the collar's objects.

The profile afterwards, from a `SIGPROF` sampler in a node that cost 285 µs and an ingress that cost 115:

| Node | Share | Ingress | Share |
|---|---|---|---|
| Choosing a gateway and a fragment | 16% | Decoding and converting JSON | 22% |
| Receptions, the link survey and the uplink log | 12% | Reading the request | 15% |
| Decoding and ordering reports; sent events | 15% | Sending the response | 18% |
| Contacts and tracks | 11% | Messages to and from the node | 13% |
| Admission, routing and the clock | 9% | Classifying | 7% |
| The enqueue's task, request and response | 9% | Routing and admission | 9% |
| Messages | 6% | Ticks and waking up, mostly of seven spare processes | 16% |
| Loading edits; committing receipts | 5%; 3% | | |
| API relay and estimates; periodic checks; the event loop and garbage collection | 14% | | |

By `perf`, a node spends 82% in the interpreter and 5% in the kernel, and an ingress 54% and 22%. An idle node of ten uses 0.027 cores, or 18 µs for each uplink of this load.

## The node waits for memory

| Experiment, on idle reports in a replay | µs each |
|---|---|
| One collar, repeatedly | 15 |
| 15,000 collars in random order | 28 |
| The same among the dawn's other events, with parsing in between, and with 6% on the full path | 57 |
| That on a profile-optimized Python 3.14 instead of an unoptimized 3.11 | 59 to 63 |

The second wrong guess was that fewer Python calls would matter most. A call costs 50 ns with warm caches, and a faster interpreter gains nothing. The time is in cache and TLB misses:
every float and every byte string is an object of its own, and an uplink reads or replaces those of its collar, its ranch and three gateways.

**The floor** is an estimate. The ingress needs [35 µs](transport-cost.md#where-the-time-went). A node that never missed a cache would need about a quarter of its time, by the first and third rows, or 70 µs.
The target leaves the two about 240, so it needs most of that. It would take a collar's state in one packed record and the delivery decisions in compiled code.

## Changes

| Change | Gain by itself |
|---|---|
| The node moves its heap into huge pages with `MADV_COLLAPSE`, in a thread | Node 288 to 259 and 295 to 268 µs; in a second pair 306 to 274 and 338 to 306. Private memory stayed at 884 MiB. |
| 6 ms instead of 2 for webhooks in each iteration of the event loop | 279 to 274 and 312 to 306 µs. With 12 ms, 5% to 9% in two pairs. |
| Idle reports of protocol 2 are decoded without the bit reader, and accepted in one step. Challenges are computed only if the report can answer one. | In the replay, 70 to 60 µs for an idle report |
| The ingress recognizes a report of version 0 from its first bytes | Classifying 14 to 7.5 µs in the replay |
| A contact is built with positional arguments. Beyond 15 keywords, Python builds a dictionary for the call. | 14 to 9 µs in the replay |
| The last three rows together, with the frames below | Node 285 to 267 and 301 to 277 µs; ingress 102 to 95 and 106 to 95 |
| All ingresses start their batches at the same instants of the system clock, so a node wakes once | Not measured. It matters only on separate machines. |

[Earlier attempts](webhook-cost.md#larger-batches) had found 2% or less for huge pages, in a lightly loaded node and in a synthetic loop. With 80,000 collars, 300 of 380 MB become huge.
The kernel needs Linux 6.1, and its setting `never` is respected.

## Tried without a sufficient gain

| Attempt | Result |
|---|---|
| A codec of our own for binary WebSocket frames | About 6% of the ingress and 2.3% of a node by the profile, so 2% of all. Reverted; commit 5bfd5203 has it. |
| The ingress holds idle reports for 90 ms, so that they arrive in larger batches | Node 257 and 283 µs against 264 and 285 |
| The node sleeps from the end of a batch until the next | 256 and 280 µs against the same |
| Prefetching a collar's fields with `structs.astuple`, for each uplink or for a batch | 28.8 µs against 27.8 |
| Huge pages in the ingress | 115 and 127 µs against 112 and 118 |
| Each node pinned to a CPU, so that it keeps that CPU's caches | Node 255 µs against 262, but the unchanged load generator also had 257 against 272. One concurrent pair on an idle machine, with 200,000 collars on two nodes. |

A second profile, with `py-spy` at a51e839b, looked for work to remove, and found none above 4% of a node. These were not built:

| Candidate | Its whole cost | Why not |
|---|---|---|
| The arrays of routine contacts as text, because asyncpg tests each element against abstract classes | 4% of a node | The primary would parse them instead. |
| The short path after a lost or shed uplink | The full path costs twice as much, and the benchmark loses no frame. | A gap can hide an escape, so the report is logged as a possible return. |
| Fewer wrappers between a batch and the reconciler | 12% of a node, in parts of at most 1.3% | The parts are the first reads of the ranch's objects, which the reconciler would then pay for. |

A `SIGPROF` sampler in the same node took a third of the expected samples, and gave 13% to a function that `py-spy` puts at 0.7%. Python runs the handler only at the
next bytecode, so time in C goes to whichever Python code follows it.

## Protocol 3

In a simulated cell of 330 collars with groups, during an edit, the reconciler took 103 µs for a routine report, and 185 for the third that take the full path. Group frames added 6%.
That is about what protocol 2's dawn costs the reconciler, but with almost no enqueues. Authentication is 30% of it, and checking the membership and pending commands 14%.
Only the shared changes above apply to it. A node at the target's rate was not measured, because it needs 450,000 such collars.

## ChirpStack

**The benchmark had measured a degraded mode.** Its warm-up withheld every downlink, so the nodes concluded that enqueues are late, and wrote eight items ahead of each waiting collar's next uplink.
That explains the few enqueues and receipts of the [earlier runs](transport-cost.md#a-million-collars). The warm-up now transmits ChirpStack's items. That of The Things Stack is unchanged, so that it stays comparable.

| 60,000 collars, at the same time; both phases | Node, µs | All, µs | Enqueues | Receipts | Bytes per collar |
|---|---|---|---|---|---|
| The Things Stack | 251; 257 | 518; 548 | 5,359 | 2,051 | 3,700 |
| ChirpStack, former warm-up | 376; 378 | 646; 676 | 3,068 | 890 | 5,400 |
| ChirpStack | 397; 421 | 661; 730 | 3,413 | 1,554 | 4,300 |

So ChirpStack costs **1.28 to 1.33 times** as much, against a target of 1.25. That is one run at a load average of 100, in which each variant refused up to 10% of its uplinks.
The counter reads and their charges are about a quarter of such a node.

## A million collars

`cuesta bench --collars 1000000 --nodes 10 --cores 16 --rate 15000 --rate 15000 --duration 20 --warm-up --json` ran on an otherwise idle machine with 32 AMD EPYC cores and Python 3.11.7.
"New" is aa29083e, with all other work of this release, such as the store's. Each release used its own load generator. The rows are in the order of the runs, and a cell has the first phase, then the second.
CPU times are in µs per answered uplink. "Withheld" is the CPU time that the host withheld in the whole run.

| Run | Ingress | Nodes | API | Store | All | Uplinks refused | Enqueue p50, ms | Enqueue p99, ms | Edit p99, ms | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.2 | 158; 170 | 547; 565 | 40; 41 | 209; 196 | 957; 974 | 342; 9,416 | 40; 63 | 173; 261 | 479; 545 | 88 |
| New | 114; 111 | 330; 304 | 39; 35 | 190; 163 | 676; 615 | 0; 0 | 25; 24 | 105; 40 | 234; 177 | 3 |
| 0.4.2 | 161; 153 | 567; 557 | 42; 38 | 196; 199 | 968; 949 | 2,503; 1,346 | 42; 41 | 229; 197 | 511; 500 | 22 |
| New | 107; 106 | 307; 297 | 36; 36 | 167; 161 | 619; 602 | 0; 0 | 24; 24 | 73; 38 | 346; 169 | 1 |
| 0.4.2 | 153; 147 | 540; 534 | 39; 36 | 185; 204 | 920; 924 | 578; 0 | 33; 33 | 162; 79 | 420; 420 | 3 |
| New | 108; 105 | 304; 296 | 37; 34 | 164; 154 | 616; 592 | 0; 0 | 24; 25 | 85; 39 | 261; 177 | 8, with the next |
| New, ChirpStack | 119; 117 | 511; 490 | 36; 43 | 164; 230 | 833; 882 | 0; 0 | 54; 34 | 354; 90 | 723; 411 | |

No run refused a receipt or an edit, or had a wrong final state. On The Things Stack, both releases had about 27,000 enqueues and 12,200 receipts in the second phase.

- **The total is 0.63 times that of 0.4.2, against a target of 0.35.** The nodes' ratio is 0.53, the ingress's 0.69 and the store's 0.81. The last pair, with the least withheld time, has 0.64.
- The nodes fell from 431 µs to 297, which is more than the changes above add up to. The earlier figure is from other machines, and fewer reloads and emptier cores probably help too. Those shares were not separated.
- **ChirpStack costs 1.47 times as much**, although it had only 15,400 enqueues and 7,900 receipts. Ten nodes now carry the rate.
- A collar takes 4,450 bytes in its nodes, against 4,140 in 0.4.2.

## The final runs

The same command ran on another such machine. "New" is e1b43744, whose path of a webhook through the ingress and the nodes has no further optimization for The Things Stack.

| Run | Ingress | Nodes | API | Store | All | Uplinks refused | Enqueue p99, ms | Edit p99, ms | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.2 | 145; 142 | 532; 532 | 37; 35 | 179; 185 | 896; 896 | 0; 727 | 189; 177 | 511; 420 | 745 |
| New | 107; 108 | 306; 296 | 36; 33 | 169; 140 | 619; 580 | 0; 0 | 96; 39 | 361; 206 | 2 |
| 0.4.2 | 146; 144 | 540; 536 | 37; 35 | 195; 178 | 921; 896 | 1,099; 127 | 273; 107 | 534; 449 | 1 |
| New | 103; 100 | 284; 279 | 35; 31 | 148; 126 | 572; 540 | 0; 0 | 59; 40 | 511; 169 | 1 |
| 0.4.2 | 182; 212 | 566; 617 | 47; 52 | 203; 242 | 1,001; 1,127 | 15,869; 57,491 | 317; 595 | 545; 805 | 160 |
| New | 108; 107 | 300; 290 | 36; 33 | 160; 133 | 606; 564 | 0; 0 | 76; 42 | 215; 185 | 14, with the next |
| New, ChirpStack | 120; 116 | 503; 475 | 38; 39 | 132; 164 | 795; 797 | 16; 0 | 354; 68 | 823; 279 | |

The ratio is again **0.63**, and 0.60 for the only pair without withheld time. The store's fell to 0.72, while the nodes' (0.54) and the ingress's (0.74) did not fall.
The ingress and the nodes alone cost 397 µs, against 314 for everything, so [the waits for memory](#the-node-waits-for-memory) still stand in the way.
ChirpStack costs 1.41 times as much, with 15,300 enqueues instead of 27,000. Of its 233 further µs, 185 are in the nodes.
