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
reconciler's cost is equal in both. The difference is some of: refusals that cost CPU (`overload.md`), new collection
thresholds, a warm-up added to the benchmark, and the host. They were not separated.

Not tried: an enqueue client on the event loop's own thread, and batching webhooks between nginx and the node.
