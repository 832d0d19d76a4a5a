# The cost of carrying a webhook

## Problem

At a million collars and 15,000 uplinks a second, 0.4.2 spent 884 µs of CPU time on each: 147 in the ingress, and 567 in the nodes with their API
workers. The target is 0.35 times that, which leaves about 50 and 190. This page covers what a webhook passes through, apart from the
reconciliation of an idle report and the commits. **Both shares are missed.**

Except for [a million collars](#a-million-collars), all figures are from one virtual machine with 32 AMD EPYC cores, at a load average of 25 to 95 from other work. The same code differed by 40% between runs,
so only runs that were made at the same time compare. The machine has no performance counters.

## Where the time went

`cuesta bench --collars 100000 --nodes 2 --rate 3000`, with TLS and eight ingress processes, at `c718d951`. The shares are from `py-spy`, `perf` and a `SIGPROF` sampler.

| Ingress: 161 µs an uplink | Share | Node: 375 µs an uplink | Share |
|---|---|---|---|
| Sending the 204 | 13% to 20% | Reconciling, of which a third is for collars that await a fence | 39% |
| Reading the request; polling | 12%; 4% | Contacts | 8% |
| Decoding JSON; converting it | 9%; 6% to 12% | Reading and answering messages: TLS, WebSocket, MessagePack | 9% |
| Classifying | 6% to 11% | Admission, routing and the clock | 9% |
| Messages to and from the nodes | 12% to 20% | The enqueue's task, request and response | 7% |
| Waking up | 6% to 9% | Receipts, loads and periodic tasks | 15% |
| | | Garbage collection | 2% |
| The kernel, in all | 19% to 25% | The kernel, in all | 7% |

A webhook takes two system calls in the ingress, and each message one at either end besides the polls. A node woke 325 to 380 times a second for 1,600 webhooks, and an ingress process 60 times.
No function of a node has over 4%. It executes about 4,000 bytecode instructions for an uplink, so the time is not in their number:
code runs three to five times slower than in a loop, because each batch starts with cold caches. One cold object costs about 0.2 µs.

**The floor of the ingress** on this machine is about 35 µs a webhook: 20 to 25 in the kernel, most of them in delivering the response over loopback, 6 for JSON and 4 for MessagePack and TLS.
One process with ten nodes fits *62 µs a webhook plus 0.115 cores*: 104 µs at 2,750 a second, and 83 at 5,500. The fixed part is its 500 pairs of messages a second, and the nodes pay
about as much for them again. With six processes that was 46 µs of each uplink in the ingress alone.

## Changes

"Null nodes" are ten real connection ends that answer at once. They share one process, so their caches are warm and their figures too low.

| Change | Gain by itself |
|---|---|
| The ingress keeps its connections in as few processes as the load needs | Six against three processes at 1,500 a second: ingress 188 to 138 µs, node 327 to 321. Those were fixed numbers of processes; the adaptive version was measured only with the other rows, below. |
| No caches in converting a reception. The node shares the gateway's id and location where it looks the gateway up anyway. | Ingress 75.1 to 70.5 and 70.6 to 64.9 µs. It costs about 250 bytes a collar, because signal levels are no longer shared. |
| Up to 192 webhooks bypass the fair queue | With the previous row, null nodes 25.3 to 19.3 and 23.7 to 17.5 µs |
| Callbacks instead of ASGI for a node's messages. uvicorn paused and resumed reading for each. | Null nodes 25.4 to 23.3 and 25.6 to 22.3 µs, or about 16 µs a message |
| Young collections every 250 ms instead of 50, and after 5,000 objects instead of 700 | 1.6% to about 1.2% of a node; behind ChirpStack 3.2% to 1.4% |
| The batch interval grows with the number of senders | Not measured. It applies below 1,700 webhooks a second and node, where three million collars on 18 nodes got 10 ms. |
| Sets instead of generators in the downlink tracker, and structs instead of named tuples | 8,659 to 8,394 instructions for an uplink with an enqueue, with identical commands |
| Loading a collar's first contact keeps its short path | See below |

**A fixed, smaller number of processes** was the first version. It gave the same saving, and halved the flood that an ingress can classify. A webhook that is not read has no priority, so that trade
was wrong. Now every process accepts connections, and passes them on through a Unix socket after a response. One saturated window of 100 ms makes all active. Closing connections
instead would have needed no descriptor passing, but a listener that leaves a `SO_REUSEPORT` group resets its queue.

**The short path of routine reports was never taken in `cuesta bench`.** In 40 s at full size, each idle report is its collar's second. Its first contact is published and reloaded in between,
which ended the short path. In-process replays took it for 78% of uplinks, and only a profile of a real node showed the difference. It now has 40% to 50% of the time of reconciling.

## A saturated ingress

At 54,000 uplinks a second on separate machines, six ingress processes read about 42,000. The rest waited in the senders until all timed out, receipts included. Shedding did not help: it began only when
a node was behind, and a shed webhook had already been parsed. Now a process whose polls have been full for 1.5 s decodes three fields of each uplink, and refuses the idle reports until it has caught up.

| One process, 6,000 offered a second, all three at once and each with about 0.2 cores | Read per second | Answered with 204 | µs a webhook |
|---|---|---|---|
| Before | 3,740, so the sender's queue grew without limit | All that were read | 58 |
| With the early refusal | 6,123 | 19% | 34 |
| Forced to refuse all | 6,652 | None | 27.5 |

That is one run, with only idle reports. A refusal costs half as much as an answer, and most of it is the kernel's, so the ingress now collapses at about twice its capacity. Beyond that it needs more processes.
A sender with fewer than 256 connections for each process never fills a poll, and its queue stays invisible. The run on separate machines was not repeated here.

## ChirpStack

A node cost 618 µs against 338 behind The Things Stack. About 100 were the counter reads, with three futures each and a wake-up for every eight. Much of the rest was a failure that sustained itself.
The warm-up outran the reads, the nodes dropped those beyond 4,000, and each dropped read became an assumed frame on three gateways for an hour. Assumptions make every query of an account
list its charges, and each new one causes a report. The measured load then met full gateways.

| Change | Effect |
|---|---|
| One queue for each server, with a callback for a read, batches of 32, and responses read every 10 ms | Not measured alone |
| A read is dropped after 12 s, not by the queue's length. A later owner would not know of an older one. | With the next row, no account has an assumption after the warm-up. Before, 216 of 548 had. |
| The warm-up waits for first reads | It takes longer. |
| A short path for unchanged counters, and one computation of the free airtime for each report | 528 to 345 instructions for a read |

| 60,000 collars, one node, 1,200 a second, at the same time; µs an uplink | Ingress | Node | API | Store | All | Enqueues |
|---|---|---|---|---|---|---|
| 0.4.2, The Things Stack | 315 | 409 | 63 | 321 | 1,112 | 2,349 |
| `167c02b4`, The Things Stack | 126 | 337 | 57 | 337 | 862 | 2,122 |
| `167c02b4`, ChirpStack | 119 | 425 | 53 | 293 | 894 | 1,460 |

That is one run at a load average of 80, and includes all other work of this release. Fixed costs dominate the store at this size.

**The broker does not replace the reads.** It was designed, and not built. A subscription to `command/down` would show which uplinks were answered, so that only those need a read.
But ChirpStack publishes at QoS 0 by default, a broker may drop such a message for a slow client without notice, and a gateway on another broker or topic looks like one that sends nothing.
Silence would count as free airtime. The design needs a proof of completeness for each gateway, such as the transmission count of its statistics messages, and a fallback to reads
for the 30 s until that arrives. It would save about 12% of a node, and one database query of ChirpStack for each uplink, which matters more.

## Protocol 3

One run with `--group-fraction 1` had 60,000 collars on one node, in real time, before the short path. At 220 webhooks a second, nearly each has its own message and wake-up:
the node cost 1,299 µs an uplink and the ingress 630, or 0.26 and 0.13 cores. Authenticating and decoding reports were 12% of the node, and messages 15% of it and 35% of the ingress.
Set-ups were still in progress. The target's rate for a node needs 450,000 such collars, which this machine could not warm up, so that cost is unknown.

## A million collars

`cuesta bench --collars 1000000 --nodes 10 --cores 16 --rate 15000 --rate 15000 --duration 20 --warm-up --json` ran on two otherwise idle machines of 32 AMD EPYC
cores, A and B, with Python 3.11.7. "New" is `37c4e4b3`, and each release used its own load generator. The rows are in the order of the runs, which took 204 to 278 s each.
A cell has the first phase, then the second. CPU times are in µs per answered uplink, and "All" includes 2 to 4 for nginx. "Withheld" is the CPU time that the host withheld in the whole run.

| Machine | Run | Ingress | Nodes | API | Store | All | Uplinks refused | Enqueue p99, ms | Edit p99, ms | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|
| A | 0.4.2 | Lost | | | | | | | | 4 |
| A | New | 148; 141 | 478; 437 | 44; 36 | 290; 218 | 963; 836 | 6; 0 | 420; 117 | 788; 449 | 12 |
| A | New, ChirpStack | 160; 146 | 735; 580 | 50; 46 | 172; 206 | 1,121; 982 | 45,699; 8,062 | 663; 255 | 859; 511 | 33 |
| A | 0.4.2 | 152; 148 | 543; 545 | 42; 38 | 176; 201 | 916; 935 | 1,552; 899 | 193; 155 | 420; 386 | 2 |
| A | New | 144; 143 | 473; 460 | 41; 37 | 247; 216 | 907; 858 | 0; 0 | 439; 145 | 707; 354 | 26 |
| A | 0.4.2 | 160; 195 | 548; 612 | 41; 46 | 190; 211 | 941; 1,068 | 3,354; 36,479 | 297; 354 | 511; 582 | 110 |
| A | New | 142; 138 | 479; 425 | 40; 39 | 271; 198 | 934; 802 | 0; 0 | 201; 54 | 430; 285 | 19 |
| A | New, ChirpStack | 154; 134 | 711; 555 | 48; 44 | 165; 198 | 1,081; 933 | 33,935; 3,606 | 608; 267 | 677; 430 | 20 |
| B | 0.4.2 | 151; 142 | 539; 546 | 38; 37 | 181; 206 | 911; 934 | 0; 59 | 107; 133 | 411; 420 | 3 |
| B | New | 132; 126 | 452; 382 | 38; 34 | 255; 177 | 879; 722 | 0; 0 | 291; 45 | 608; 255 | 0 |
| B | New, ChirpStack | 177; 164 | 754; 635 | 60; 52 | 232; 209 | 1,227; 1,064 | 66,332; 35,825 | 878; 723 | 841; 511 | 289 |

The first run succeeded, but its report could not be parsed. The probable cause is that 0.4.2 prints log lines before its JSON, as it did on B.
None of the other runs refused a receipt, an edit or a release, or had a wrong final state.

- **The total is 0.88 times that of 0.4.2, against a target of 0.35.** The nodes' ratio is 0.79, the ingress's 0.94 and the store's 1.0. The pair on B, where the host withheld almost
  nothing, has 0.77 in all. Both releases had the same mix in the second phase: about 27,000 enqueues and 12,300 receipts.
- **The ingress's gain at 60,000 collars does not appear at this size.** There it was 315 to 126 µs. At 15,000 a second, 0.4.2 already costs only 148.
- **The first phase is worse than in 0.4.2.** The store costs 247 to 290 µs against 176 to 190, and the enqueue p99 is 201 to 439 ms against 107 to 297. The total shows no gain there.
  The cause was not profiled. The new code's cost falls from the first phase to the second, so 40 s may not reach its steady state.
- In the second phase on B, the primary used 1.8 cores and each standby 0.4, where 0.4.2 used 2.4 and 0.3. It wrote 18.5 MB of WAL a second. On average 2.2 sessions waited for the
  standbys, 2.2 for the WAL write lock and 1.4 for a node, and 1.8 ran.
- **Behind ChirpStack the nodes are saturated.** On B each used 0.79 to 1.0 cores. The ratios to the preceding run on The Things Stack are 1.17, 1.16 and 1.47, but the work is not the same.
  The first phase had only 4,000 to 4,900 enqueues instead of 33,500, and the second 2,500 to 2,650 receipts instead of 12,300. The busiest load generator also reached a whole core, with a lag of only 0.05 s.

## Tried without a gain

| Attempt | Result |
|---|---|
| Reading all sockets of a batch before handling any | 70.5 against 73.4 µs, and 64.9 against 65.0 |
| Transparent huge pages, in a loop of random accesses to 400 MB | 2.05 to 1.92 µs |
| Sharing gateway ids through a table of the node | 1.9% of a node, as much as the caches that it replaced |

The wrong guesses were that HTTP handling and the closures of each webhook mattered. The first is about 12% of the ingress. An enqueue's futures are an estimated 2 µs an uplink, since only a tenth have one.
No single addition explains the step from 0.3.0 to 0.4.2 in these profiles; 0.3.0 was not profiled.

## What stands in the way

- **A batch is too small to warm the caches.** An interval of 30 ms instead of 20 would save an estimated 26 µs in a node and 7 in the ingress. The enqueue p99 is the interval plus 12 ms at best, so it would endanger the limit of 50 ms.
- **The WebSocket library's frames** are an estimated 8 µs. A codec of our own was not worth that.
- **One HTTP request for each uplink** is half of the ingress. Only a stream from the network server removes it.
- The classifier has 16 million slots. With five million collars, 14% share one, by calculation. A repeated receipt of theirs can then count as new.
