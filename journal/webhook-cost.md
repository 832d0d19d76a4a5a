# The cost of a webhook

## Problem

The design target is 55,000 webhooks/s on 16 cores, with p99 under 50 ms. At `fa46fd9`, where `cuesta bench` first
ran, that load got 26,566 answers a second, and 52% of webhooks timed out.

Unless stated otherwise, figures are from shared 32-vCPU AMD EPYC virtual machines. Each comparison ran on a different
one, so figures of different commits are comparable only where they alternated.

## Roofline

| Layer | CPU per webhook | Source |
|---|---|---|
| Socket read and write | 9 to 12 µs | `benchmarks/webhook_roofline.py`, 4 runs |
| uvicorn with an empty ASGI handler, sockets included | 31 to 38 µs | the same |
| JSON, 1,318 bytes | 5 µs | the same |
| JSON and reconciliation | 33 to 39 µs | in-process replay, on a busy 8-core machine |
| For comparison: an empty FastAPI and pydantic handler | 231 to 266 µs | `benchmarks/webhook_roofline.py` |
| nginx | 55 to 74 µs | `cuesta bench`, 1,000,000 collars |
| Three PostgreSQL servers | 15 to 28 µs | the same |
| A whole node | 131 to 151 µs at best; 163 to 205 µs with 1,000,000 collars | `cuesta bench` |

The parts add up to about 70 µs, and a node costs two to three times that. In a profile of a saturated node, 14% of
samples were in the function that writes the response, 12% in the event loop, 17% in threads without a Python frame
(probably the HTTP client's), 5% in starting enqueues, 11% in the reconciler, 9% in HTTP parsing and 5% in JSON. Most
of the cost is therefore system calls and thread switches, and it falls as load rises: 236 µs at 25,000 webhooks/s and
163 µs at 55,000 in one run.

## Changes

| Change | Gain |
|---|---|
| Decode an uplink's three copies once, and bound the scheduler's demand history | 65 to 33 µs in the replay. Before, they were 15% and 35% of its profile. |
| Intern gateway ids | 318 to 165 bytes of decoder allocations kept per collar |
| A fast path that skips ASGI, and less garbage collection | Not measured alone. With the two rows above, at 25,000/s: 3,809 to 4,477 and 4,776 webhooks per CPU second. |
| Two nginx workers per machine | Three workers were saturated at 54,400/s, with p50 over 1 s. With six and a twelfth node, one phase answered 54,996/s with p99 738 ms. |

The wrong guess was that the fast path would save 30 µs of about 110. The node's cost was never that low.

## Forwarding or routing

Two nodes, one run each at `04aebda`. Without the ranch in the URL, half of the webhooks are forwarded.

| Offered 8,000/s | Answered per second | Per CPU second |
|---|---|---|
| nginx routes to the owner | 8,298 | 6,281 |
| Nodes forward | 6,344 (saturated) | 2,859 |

That is about 380 µs per forwarded webhook, against the 150 expected, so routing is the default.

## Result at `7410726`

The target is missed. With 1,000,000 collars, 12 nodes and 16 cores, ten minutes at 55,000/s (one run) answered 49,579
to 53,560 a second, with p50 9 to 32 ms. Between 4% and 11% of webhooks were refused, and enqueue p99 was 511 to
1,414 ms. After a node was killed, the next minute answered 49,367 a second. Every collar's final state was correct.
The cluster used about 15 of its 16 cores, so it was out of CPU.

Memory rose from 2,218 to 2,630 bytes per collar during that run, against a target of 2,048. It includes the buffers of
thousands of queued connections. With 40 collars over a simulated week, a node's memory at the end of each day was
81.8, 82.8, 84.5, 87.6, 87.6, 87.6 and 87.6 MiB.

`04aebda` did better near saturation: 6,621 to 7,613 webhooks per CPU second on two nodes, against 4,391 to 5,360. The
reconciler's cost is equal in both.

## The regression near saturation

From here on, figures are from one node with 10,000 collars, on an 8-core machine with a load average of 16 to 29.
Variants of the node ran concurrently, with phases of 8 s.

| Variant, 3 runs at 2,000/s | CPU per webhook | Garbage collection, share of CPU |
|---|---|---|
| `04aebda` | 146 to 192 µs | 0.3% to 0.5% |
| `04aebda` with the benchmark's warm-up | 146 to 191 µs | 0.4% to 0.6% |
| `c7efa95` with a deadline of 1.0 s | 159 to 189 µs | 1.0% to 1.4% |

Below saturation the difference is within the noise, although one earlier run had 183 to 201 µs against 204 to 216. The
warm-up has no measurable cost, and the collection thresholds cost under 1%. They stay: under overload, the longest
collection took about 40 ms with them, and 113 ms in one run of `04aebda`. Only the 0.5 s deadline had a large effect.
Raising it to 1.0 s about doubled the webhooks answered per CPU second under overload (`overload.md`).

An empty FastAPI handler, measured during each of three runs at 3,500/s, cost 126, 177 and 204 µs. The node cost 91 to
116, 129 to 163 and 167 to 183 µs. That is 1.1 to 1.4 times the handler's rate, against a target of 2.

## Tried without a gain

| Attempt | Result |
|---|---|
| aiohttp as the enqueue client, alone | 211 to 239 µs per request, against pyreqwest's 90 to 108. With 8 concurrent requests, 143 to 184 against 60 to 166. |
| aiohttp in the node, 3 runs under overload | Other threads fell from 7% to 9% of CPU to 3%, but mean goodput was 2,464, 952 and 440 a second, against 2,475, 1,154 and 282. |
| One await per enqueue, without reading the response body | 84 to 97 µs per request, against 90 to 108 |
| Deferring responses by a loop iteration, to write them consecutively | 200 to 247 µs per webhook against 204 to 216, in one run |
| Caching `compute_duty_cycle_rate` | Between 0.8 µs more and 2.8 µs less in the replay: about 1% of a node's cost |

The 22% attributed to the enqueue client was too high. By CPU clocks, all other threads take 6% to 9%. In a `SIGPROF`
profile at 2,000/s, the reconciler has 32%, reading and parsing HTTP and creating the task 19%, the response 15%,
JSON 11% and enqueues 1% (8% under overload).

By `tracemalloc`, the reconciler keeps 1,370 bytes per collar on the owner and 628 on the standby, which is nearly all
of the 2,048 allowed. No allocation site exceeds 278 bytes, so no small change reaches the target.

## Batches instead of tasks

About 97% of webhooks cause no I/O, yet each had a parser object, a task and four nested coroutines. Now nginx sends a
fixed set of headers, one regular expression matches them, and a batch is reconciled before its responses are written.

| Change | Gain |
|---|---|
| No parser or task for a webhook without I/O; fixed headers; `pcre_jit` | One node, 42,000 collars, 4,600/s, one run each: 184 to 195 µs became 129 to 136, and nginx's 94 to 103 became 76 to 82. |
| Signal computed once, receptions kept sorted, structs for named tuples, one transfer plan per herd | 40.0 to 41.7 µs became 32.4 to 33.6 in a replay of 182,232 webhooks, with identical commands. Both ran at once on one core, because consecutive runs differed by 50%. |
| The young generation collected on a timer | No change in CPU. See below. |
| 640 ring points per node instead of 160 | Not measured alone. By calculation, the standard deviation of the load of 12 nodes falls from 12% to 10%. |

With the first two rows, a million collars were served at 55,000/s on 12 cores. Two-minute runs suggested that memory
was within its target too, but three ten-minute runs ended at 2,230 to 2,247 bytes per collar. Sharing equal signal levels
between receptions brought that to 2,019.

### Why the parts do not add up

The same code costs more when the processor idles or switches between its runs. The replay took 22 µs per webhook in one
pass, and 33 to 43 µs with a sleep after every 3 to 100 webhooks. We take that to be cold caches and branch predictors;
these virtual machines have no performance counters to confirm it. Waking nginx for a response cost a node about 19 µs.
A node is therefore cheapest when it is busiest, and its cost at half load overstates what it needs.

The wrong guess was that waiting for larger batches would recover that difference. These are concurrent single runs of
200,000 collars at 13,750/s, in two rounds:

| Round | Variant | Node, µs | nginx, µs | Edit p50, ms | Verdict |
|---|---|---|---|---|---|
| 1 | Three nodes, a batch per loop iteration | 115 | 60 | 64 | Chosen |
| 1 | 2 ms between batches | 111 | 61 | 59 | Within the noise |
| 1 | A blocking sleep of 2 ms, so that no webhook wakes the node | 97 | 57 | 317 | Delays every database round trip |
| 1 | 2 ms between batches, on Debian's profile-optimised Python | 107 | 63 | 65 | Within the noise |
| 2 | 2 ms between batches | 104 | 56 | 88 | |
| 2 | 5 ms between batches | 97 | 57 | 70 | 7% less CPU, twice the median latency |
| 2 | A blocking sleep of 5 ms | 84 | 52 | 557 | As above |
| 2 | Two nodes, 2 ms between batches | 84 | 46 | 61 | |

Nine nodes carried a million collars on 10.7 cores, where twelve used 12.1. But the busiest of the nine was at 85% of a
core, and at 98% after a node was killed, so the benchmark has twelve.

### Collection pauses

With spare CPU, p99 still rose to between 100 and 145 ms in isolated seconds. The earlier finding that collections take
40 ms at most came from a fleet of 10,000. Python collects when allocations exceed deallocations by a threshold, and an
uplink replaces as many objects as it creates. The young generation therefore grew to the state of every collar.

In concurrent runs of one node with 84,000 collars, young collections took up to 98 ms and a full one 144 ms. With a
collection every 50 ms, and receptions in tuples, no young collection under load reached 4 ms, and a full one took 46 to
65 ms. Webhook p99 in three phases fell from 44, 12 and 22 ms to 23, 9 and 13.

## What is left

In a profile at a million collars, reading requests and writing responses are 30% of a node, the reconciler 26%, JSON
12%, contact writes 4%, enqueues and commits 4%, and heartbeats and the API 3%. Removing the system calls needs several
webhooks per read, and nginx does not pipeline requests to an upstream. `docs/performance.md` has the current figures.

## Deduplicated uplinks and enqueues

The target was half of release 0.1.0's CPU per uplink in the enqueue-heavy mix. The first attempt reached 0.75 and 0.86. Meanwhile the reconciler
gained shared airtime accounts, learned limits and expected uplinks, which took back most of what the I/O path saved.

| Change | Gain by itself |
|---|---|
| Own HTTP and gRPC clients | About 70 and 340 µs per enqueue (`http-clients.md`) |
| One task per enqueue instead of two, and no timer; each stage takes the whole batch | Not measured alone |
| The process sleeps for up to 8 ms after a batch | 690 to 617 µs at 370 uplinks/s per node, for an enqueue p99 of 12 ms instead of 5. With 6 ms at 1,100 per node, 703 to 674. One concurrent pair each. |
| Cached windows and airtimes, early exits, a checksum only for the fragment that carries it | Reconciling fell from 277 to 248 µs, and from 357 to 304 for ChirpStack, with identical commands. Both ran at once on one busy core. |
| Cached plans for the receipt transaction | Its planning was 1,016 ms of about 2,900 in `pg_stat_statements`. The saving was not measured. |
| Cached refusal bodies | Encoding them was 10% of an overloaded node's profile. |

The blocking sleep was rejected earlier, because it delayed each round trip of an edit. Edits now run in other processes, and
the node does not sleep during a transaction of its own. The wrong guess was that it would save a third.

The parts still do not add up. Parsing and reconciling an uplink take 148 µs in a replay, and the main process spends about 610
on it at 370 uplinks a second. That is not system calls: `perf` puts 79% of the samples in the interpreter and 8% in the
kernel, and an idle node uses 0.02 cores. The reconciler makes 200 to 375 Python calls per uplink, and no function has over 4%
of its own. We again take it to be cold caches, without counters to confirm it. Halving the cost needs far fewer Python calls
for an uncontested gateway, or compiled code.

## Larger batches

A `SIGPROF` profile of the enqueue-heavy mix, at 370 uplinks a second and 808 µs each, was flat:

| Part | Share |
|---|---|
| Reconciling an uplink; its sent event | 36%; 7% |
| The enqueue: task, request and response | 17% |
| Reading webhooks; parsing them; answering them | 7%; 6%; 7% |
| Contacts; other periodic work | 4%; 3% |

So the reconciler cost the node about twice as much as in the replay. The replay reproduces that. With a sleep after every 2, 5,
12 and 20 webhooks, an uplink took 605, 491, 386 and 368 µs, against 265 to 281 with none. The node's batches had five. It also
delayed none while a transaction was in progress.

Batches now start on a timer, whether or not the process may sleep. The interval collects 56 webhooks, up to a maximum. These
four nodes ran at once on one 8-core machine; three identical nodes run that way differed by 0.1%.

| Maximum interval | CPU per uplink, µs | Enqueue p99, ms | Webhook p99, ms |
|---|---|---|---|
| Release 0.1.0 | 1,403 | 17 | 13 |
| 20 ms | 721 | 31 | 50 |
| 30 ms (chosen) | 644 | 42 | 71 |
| 40 ms | 601 | 56 | 92 |

In consecutive runs, no interval took 1,212 µs and 8 ms took 907. 30 ms leaves room for a forwarded webhook, which waits on two
nodes, within the 100 ms of a ChirpStack with its default RX1 delay. The price is latency: an API request that arrives during a
sleep waits for its end too. Two further rules came from side effects:

- A node with 60 uplinks a second had an enqueue p99 of 37 ms instead of 6. Below 270 webhooks a second, nothing is delayed.
- A sender that awaits each response would get 33 a second per connection. If the first delays halve the rate, they stop for 5 s.

| Smaller change | Gain by itself |
|---|---|
| A cached window per sent event, a cached fragment header, overlap checks without a list | 344 to 309 calls per uplink in the replay, and 513 to 446 for ChirpStack, with identical commands |
| Contacts as one JSON parameter | 14.8 to 5.0 µs per contact in the node, and 16.4 to 22.2 in PostgreSQL |
| One transaction for the leases of concurrent enqueues | Not measured alone. ChirpStack's enqueue p99 was 101 and 310 ms before, and 53 and 65 later. |
| One decoded value per capability field; limit hypotheses allocated on first use | Not measured alone; 1.0% and 1.2% of a profile |

| Tried without a gain | Result |
|---|---|
| Contacts as array literals | 6.9 µs in the node and 21.4 in PostgreSQL: no better than JSON |
| Huge pages for the node's heap | 644 to 632 µs, and 399 to 403 with three copies. The wrong guess was that TLB misses were the cold cost. |
| nginx without the `mirror` that reads the body first | 4% of nginx, for which stalled senders would use up its limit again |
| nginx with larger pools and no response buffering | 3% of nginx |

## The store

With a million collars, the store used 3.1 to 3.5 cores. These figures are from `pg_stat_statements` and the processes' CPU clocks,
in three runs of 38 s at 4,000 to 7,000 uplinks a second, in each of which the store used about 40 s. The changes were not measured
one by one.

| Cost | Seconds | Change |
|---|---|---|
| Replication: senders, receivers and replay | 10 to 11, for 5,100 to 7,200 commits | Up to 2,100 were for three receipts each. A receipt transaction is now followed by a pause of twice its duration. |
| Contacts | 4.4 to 6.4 | None |
| The check of collar conditions | Up to 4.3 | All nodes started it together. It is now spread over its minute, and forces lookups by key: in a later run it read 5,800 blocks per ranch instead of 1,900. |
| Planning the two status reads | About 2 | Cached plans |
| Sorting all gateway links, every 2 s on every node | Up to 1.3 | Only after a link was added or deleted |
| Planning the check for foreign versions | 0.5 | Skipped while no receipt has been refused |
| etcd | 4 to 5.4 | None: it does not grow with the load. |

The wrong guess was that a million collars outgrow `shared_buffers`. The contact upsert missed 254 of 2 million blocks.
