# A node's latency and its cost per uplink

## Problem

At `fa19fd0`, the nodes of a million collars spent 410 µs on an uplink, API workers included, and the target for all cores left
them 230. At 1,100 uplinks a second on three cores, the enqueue p99 was 27 ms on The Things Stack and up to 723 ms on ChirpStack,
against a target of 20.

The latency target is now met on The Things Stack and missed by less on ChirpStack. The target for the cost is missed by far.

## Method

The figures are from shared 8-core virtual machines, with a Python 3.11 that was built without profile-guided optimization.
*A tenth* is one node with 61,000 collars at 1,800 uplinks a second, which is one node's rate at a million collars.

Two phases of one run took 482 and 410 µs per uplink, so consecutive runs show only large
differences. Where the text says *concurrent*, two clusters ran at once on the same cores.

## Latency

Temporary log lines gave each enqueue its times in the generator, the ingress and the node. That explained the p99, which a
profile had not.

| Cause | Change | Gain by itself |
|---|---|---|
| Every counter read had a task and a timeout, and all ranches started theirs on the same second. | Each server gets one batch of eight at a time, and ranches have different phases. | ChirpStack's p99 in the first and second 15 s fell from 500 and 70 ms to 139 and 37. |
| Each part of each response woke the node, and so did each ranch's timer. | The connection is not read for 3 ms after a write, and a ranch reads every 2 s. | In profiles, responses fell from 61 to 31 µs per uplink, and the timers' tasks from 75 to 50. |
| At 1,800 a second, batches of eight were too slow for a saturated node. | Batches grow with the backlog. | About 1,200 tasks were left at the end of a run, instead of 4,000. |
| With a node down, the batch interval alone was 12 ms. | It is 12 ms per 1,000 webhooks a second, instead of 20. | The median with a node down fell from 14 to 9 ms. |
| A collar's first downlink waits for the commit of its first contact. That was 2% of the benchmark's enqueues. | The warm-up repeats shed reports, and those of waiting collars after the placement. This changes the benchmark, not the product. | The p99 fell from between 26 and 32 ms to 13 or 14. |
| A stream's connection costs a node about 1 ms, and nginx opened 1,000 a second. | It opens 300. | The p99 beside 3,000 streams fell from 177 to 57 ms, and to 16 once that benchmark had a warm-up. |

These steps blocked the event loop:

| Step | Before | After |
|---|---|---|
| Reviewing the 1,820 groups of 50,000 collars | 185 ms | 2 ms |
| Forming 16 groups among them | Up to 240 ms | 6 ms |
| Indexing their members after an edit | 9 ms | 0.6 ms |
| The gauges of 720 gateways in a scrape | 32 ms | 2 ms |
| Building and encoding 500 contacts | 12 ms | Only the encoding, about 5 ms by its share of the profile |
| A full garbage collection with 100,000 collars | 69 ms | Unchanged; it runs at most every two minutes. |

Behind ChirpStack, a full collection took over 100 ms for 20,000 collars, because each had two tracked objects. They have none
now. The pause was measured again only on a saturated node with 61,000 collars and a backlog of reads, where it was 146 ms.
`gc.freeze` would end the pauses, but would leak every connection that is open at that moment and later forms a cycle.

| `peak` at `3fd23e8`, on three machines | The Things Stack | ChirpStack | ChirpStack at `fa19fd0`, one run |
|---|---|---|---|
| Enqueue p99, ms | 14, 17, 14 | 19, 26, 40 | 339 |
| With a node down, ms | 17, 16, 20 | 21, 25, 34 | 71 |
| In the 15 s after the node is killed, ms | 469, 511, 458 | 755, 1,000, 771 | 897 |
| All cores | 1.4, 1.6, 1.7 | 1.8, 2.0, 2.1 | 2.6 |

On ChirpStack, 1.3% of the enqueues still wait 10 to 25 ms for a lease. Two nodes with 200,000 collars at 3,600 a second had a
p99 of 34 to 47 ms on The Things Stack.

## Cost

In three concurrent pairs of a tenth, `fa19fd0` took 428, 475 and 455 µs per uplink, and `3fd23e8` took 378, 405 and 401. That is
13% less. It includes cheaper contacts and a simpler scheduler, and also new work for each uplink.

| Part of a profile that totalled 298 µs | µs |
|---|---|
| The reconciler | 108 |
| API workers | 39 |
| Contacts | 24 |
| Admission and routing | 24 |
| Connections to the ingress | 21 |
| Enqueues | 13 |
| Receipts | 12 |
| Loads after edits | 8 |
| Other periodic work, TLS, the event loop and garbage collection | 49 |

So 230 µs would leave the reconciler almost nothing on a busy host. Counting executed bytecodes in a replay of the dawn mix gave
a measure without noise:

| Kind of webhook | Share of uplinks | Bytecodes | Python calls |
|---|---|---|---|
| Idle report | 69% | 2,264 | 69 |
| Report that waits for airtime | 15% | 4,279 | 156 |
| Report that gets a fragment | 11% | 7,624 | 274 |
| Receipt | 5% | 3,482 | 122 |
| Sent event | 9% more | 982 | 37 |

The earlier explanation, cold caches, is the smaller part. The replay took about 90 µs per uplink with 1,200 collars and no
pause, 117 with 60,000 collars, and 140 with a sleep after every 40 webhooks.

| Change | Gain by itself |
|---|---|
| Frames and expected uplinks are searched in arrays | 13 to 5 µs, in profiles from different machines |
| A plain edit is planned without a move list; status sections are shared; fewer calls of `max` | 5% of the bytecodes, measured together |
| Responses leave in the wake-up that handled their batch | None in CPU. The median webhook of a tenth took 21 ms instead of 34. At `3fd23e8`, after changes to the ingress, it takes 36. |
| Receptions share their gateway's id and location | 570 bytes per collar, for 1 to 2 µs more |
| Events as arrays; no weak dictionary of locks; no dependency that only documents the API's scheme | Not measured alone |

## Tried without keeping it

| Attempt | Result |
|---|---|
| Huge pages for three quarters of the heap, by `MADV_COLLAPSE` during a run | 382 µs in the main process before, and 396 and 425 after. The wrong guess was that TLB misses would show with 100,000 collars. |
| A batch interval of 36 ms | 367 µs against 444 in consecutive runs, but an enqueue p99 of 57 ms |
| Loops for generators, structs for named tuples, merged bit reads | 4% fewer calls, and no change in concurrent replays |
| Leasing airtime as soon as an edit is loaded | 27 waits for a lease instead of 29. The wrong guess was that they were first uses of an account. |
| API workers at niceness 8 | A p99 of 16 to 19 ms against 26 to 32, but the machine was also a fifth faster in that run. |

Debian's Python 3.11 took 9% less than this build in a concurrent pair. In a concurrent replay, conda-forge's 3.13 took 10% to
16% less.

A short path for a report that repeats its predecessor was designed and not built. By the counts above, it would skip 700 of an
idle report's bytecodes, which is about 3% of a node, and would not apply to group members. The rest of that report's work is the
order of uplinks, the position, the links and the contact. Fusing those would give each of their rules a second home.

## Isolation

A run of `benchmarks.isolation` had shown an enqueue p99 of 36 ms without load, and 136 ms beside large edits. One run of `aca3f31` on an
otherwise idle machine had 4 and 31 ms, so nothing was changed. The suspected cause was the commits of first contacts, which periodic writes
now replace. That was not confirmed by a bisection.

## Waits for a lease

A log line for each wait showed two causes. One is the first frame in each sub-band after an edit. The other is the smallest lease, which
covers two frames at SF9 and is still above half after the first. A third frame then arrives before the periodic renewal.

| Change | Waits in the first 15 s of `peak` | Enqueue p99, ms |
|---|---|---|
| Neither, in the earlier run | 29 | |
| A lease is also low if a renewal would cover one more of the next four frames. | 17, of which 14 were first frames | 34 |
| A new delivery also requests the leases of its collar's gateways. | 6, 6, 6, 8 | 34 and 26; 92 and 73 on a slower machine |

The waits no longer determine the p99, which still misses 20 ms on these machines. The rest was not traced. Lease sizes and the rule for grants are unchanged.
