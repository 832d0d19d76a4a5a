# Three million collars with a bounded store

## Question

The [first runs](three-million-collars.md) ended in a store that did not recover. With its work bounded, and with cheaper receipts, contacts, edits and scans, what limits 48 cores next?

## Method

As run A there, at commit 4e544e21, but with 15 nodes, of which 6 had API workers, and phases of 40 s. There were 15 edits a second at 15,000 uplinks, and 50 above. It ran once, without faults or consoles.
One Python loop took 6.4 ms, and hosts withheld at most 10% of a machine. Registration took 114 s, and the warm-up 282 s. Every final state was correct.

## Results

| Offered per second | Refused or late | Receipts failed | Enqueue p50; p99, ms | Edit p50; p99, ms | Slowest release, ms | Ingress; nodes; API; store, µs per uplink |
|---|---|---|---|---|---|---|
| 15,000 | 0 | 0 | 31; 166 | 215; 511 | 500 | 156; 644; 71; 291 |
| 15,000 | 0 | 0 | 31; 64 | 177; 331 | 220 | 154; 622; 78; 169 |
| 15,000 | 0 | 0 | 31; 68 | 206; 557 | 449 | 148; 600; 76; 234 |
| 30,000 | 5.5% | 1 | 74; 534 | 369; 738 | 648 | 141; 477; 109; 190 |
| 54,000 | 62% | 18,672 | 5,187; 5,657 | 229; 3,364 | 449 | |
| 54,000 | **100%** | **57,448** | 5,301; 5,781 | 267; 4,362 | 324 | |
| 15,000 | 5.2% | 71 | 36; 4,555 | 206; 469 | 439 | 201; 824; 88; 226 |
| 15,000 | 0.1% | 0 | 33; 215 | 297; 755 | 937 | 157; 718; 82; 268 |

No edit failed, and the store had at most 206 connections. Run A had 1.7% refused, an enqueue p99 of 511 ms and an edit p99 of 1.5 s at 15,000 a second, on noisier machines.

| Offered | Machines | Services | Other | Withheld | Disk wait | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| 15,000 | Primary | 24% | 12% | 1% | 1% | 64% | 22 |
| 15,000 | Standbys | 8% | 3% | 0% | 1% | 87% | 0 |
| 15,000 | Nodes | 44% | 8% | 4% | 0% | 44% | 10 |
| 15,000 | Ingresses | 29% | 21% | 2% | 0% | 47% | 9 |
| 54,000 | Primary | 47% | 15% | 0% | 0% | 38% | 43 |
| 54,000 | Standbys | 10% | 4% | 0% | 3% | 83% | 0 |
| 54,000 | Nodes | 72% | 9% | 3% | 0% | 16% | 15 |
| 54,000 | Ingresses | 58% | 22% | 7% | 0% | 13% | 22 |

## Why it breaks

**The ingresses collapse above about 42,000 a second.** Six processes at 140 µs read no more, and a refusal cost nearly as much as an answer. So every webhook waited 5 s in its sender's queue, where it has no priority.

**A node costs about 600 µs for each uplink**, or four to five times the [estimated floor](where-the-time-goes.md), and nearly half of that does not follow the load: doubling the rate added only 330 µs for each further uplink.
A profile of five nodes, each with 260,000 collars and 1,000 uplinks a second, was flat. A quarter of its stacks were incomplete.

| Part of a node | Share |
|---|---|
| Handling webhooks, with the reconciler | 27% |
| WebSocket, TLS and decoding, both ways | 17% |
| Contacts | 12% |
| The coordinator's placement, which was a fifth of that one node | 4% |
| Completion estimates | 4% |
| Health, screening and the poll of revisions | 6% |
| Loads | 2% |
| Garbage collection | 2% |

In the primary, over a minute at 15,000 and 30,000 a second, the progress of edits had 21% of the statements' time, routine contacts 17%, loads 15%, other contacts 9% and receipts 5%.
