# An ingress that sheds overload

## Problem

With TLS, an overload outlasted its cause. Each webhook in progress held a connection from nginx to a node. A timeout closed it, the retry
needed a handshake, and nodes that were busy with handshakes declared each other dead. Five tunings of the limits had not removed that loop
(`overload.md`), and the published figures had been measured without TLS.

All figures are from shared virtual machines, whose speed varies about twofold. A fixed Python loop took 1.1 to 2.6 ms on them.

## The roofline, and two designs

`python -m benchmarks.ingress_designs` sends bodies of 2,180 bytes in packets of 1,500, to three cores. Each cell is one run, in µs of CPU
per webhook.

| Server that answers at once | 1,100/s | 6,000/s | 11,000/s |
|---|---|---|---|
| Socket read and write | 42 | 17 | 14 |
| httptools, parsing and classifying: the roofline | 125 | 63 | 54 |
| The same under uvicorn | 208 | 99 | 104, saturated |
| The same under Granian | 297 | 145 | 109 |

In the designs, three nodes have TLS, and the cost is that in front plus that in the nodes. At 11,000/s a node also spends 300 µs on each
accepted webhook, and 3% of the webhooks are escapes.

| Design | 1,100/s | 6,000/s | 11,000/s | Answered of 11,000/s | Escapes refused |
|---|---|---|---|---|---|
| HAProxy, HTTP/2, Granian; the node sheds | 157 + 617 | 105 + 276 | 154 + 145 | 3,457 | 52% |
| Our ingress under uvicorn | 603 + 343 | 204 + 48 | 155 + 9 | 3,309 | 0 |
| Our ingress on httptools (chosen) | 402 + 273 | 125 + 46 | 87 + 17 | 6,070 | 0 |

A proxy cannot read a report, so a node pays for every webhook before it can shed one. The proxy has the lower latency at 1,100/s: a p99 of
4 ms against 19. NATS was not built: webhooks would still need an HTTP process of ours in front, and it adds a replicated service.

The first version used uvicorn, so as to have no HTTP code of our own. In the real burst, it saturated: 115,331 of 176,000 webhooks timed out,
receipts among them. On httptools none timed out. Without its socket, shedding a webhook takes 25 µs on the fastest machine, of which parsing
is 9. A second, lighter parser was therefore not written.

Connections to nodes are WebSockets, because they need no new port or framing. A node's status travels on them, so that is also the failure detector.

## Later changes

| Change | Gain by itself |
|---|---|
| A lock timeout keeps its database connection; batches are bounded by time; a commit may use the rest of the budget | Measured together, and on different machines: normal after 1 s instead of 4 |
| Deferred contacts yield between batches; the short queue timeout ends when the node has room; no estimates in an overload | Measured together: four seeds of the search recovered in 1, 2, 3 and 5 s instead of 3, 7, 1 and 11 |
| A batch with a locked ranch is halved, instead of split by ranch | At most 12 transactions instead of 64, in its test |
| After a pause, only the ranches that a peer has used are reloaded | No complete load after a pause of all nodes, in its test |
| A million collars each report once before the load | The store used 3.7 cores instead of 4.4. This changes the benchmark, not the product. |

## Wrong guesses

- **Lowering the API workers' CPU priority** seemed to cut refused receipts from between 1% and 9% to between 0.3% and 2%. But the benchmark was
  counting repeats of a receipt that had just been accepted. The change also did harm. API requests are retried and never shed, so they piled up,
  and 44 of 104 runs of the search failed. Without it, 26 of the same seeds did.
- **Batching would halve the cores.** The ingress costs 3.1 cores at 18,000/s, and nginx cost 1.5 without TLS. Six processes each exchange a
  message with ten nodes every 20 ms, and each wakes for every request. At 1,100/s the cluster uses about 2.1 cores, and the release 1.5 when it is not collapsing.
- **Shedding would leave the rate of answers unchanged.** It keeps the expensive webhooks, and the benchmark's edits grow with its rate. So answers fell
  from 6,990 to 3,290 a second on two nodes while the offer rose from 8,000 to 14,000, and accepted receipts rose by 63%.

## Against release 0.2.0

Each cell has three machines. `5f2ff0d` alternated with the release on each, and still had the lower priority. `a003e09` ran on them afterwards.
A dash means that the run ended first. Recovery is in seconds.

| 60,000 collars | Server | 0.2.0 | `5f2ff0d` | `a003e09` |
|---|---|---|---|---|
| Burst, answered per second | TTS | 64, 384, 673 | 573, 772, 1,861 | 562, 1,064, 747 |
| | ChirpStack | 345, 652, 139 | 601, 925, 334 | 455, 302, 243 |
| Burst, receipts refused, % | TTS | 99.6, 97, 91 | 0, 11, 0 | 10, 0, 0.8 |
| | ChirpStack | 97, 91, 99 | 0, 0, 0 | 0, 0.5, 7 |
| Burst, recovery | TTS | -, -, 2 | -, 2, 1 | 2, 1, 2 |
| | ChirpStack | 6, 2, - | 1, 1, - | 1, 9, 7 |
| Pause of 4 s | TTS | -, 13, 10 | 1, 1, 1 | 1, 1, 1 |
| | ChirpStack | 7, -, - | 1, 10, 2 | 1, 16, 10 |
| Pause of 8 s | TTS | -, -, 14 | 3, 2, 4 | 4, 3, 2 |
| | ChirpStack | -, -, - | 8, 6, 8 | 2, -, - |
| Pause of 30 s | TTS | -, 14, 14 | 7, 6, 4 | 5, 4, 6 |
| | ChirpStack | 21, 19, - | 18, -, 8 | 7, 21, 22 |
| Restart of the ingress | TTS | 2, 2, 1 | 2, 2, 3 | 2, 2, 2 |
| | ChirpStack | 7, 6, 1 | 4, 4, 4 | 2, 5, 5 |
| Enqueue p99 with a node down, ms | TTS | 70, 70, 74 | 26, 31, 31 | 29, 35, 31 |
| | ChirpStack | 78, 70, 86 | 39, 70, 159 | 39, 110, 224 |

On three cores of a quiet 32-core machine, one run of `837a53e` had an enqueue p99 of 17 ms on 1.4 cores, answered 2,221 a second in the burst,
saved every release within 0.7 s, and was normal after 1 s.

A million collars alternated three times on one machine, whose host withheld from 1 to 734 s of CPU time per run.

| 18,000/s, The Things Stack | 0.2.0 | `5f2ff0d` |
|---|---|---|
| Answered per second, from 20 to 40 s | 23, 687, 2,125 | 17,990, 17,977, 18,064 |
| Receipts refused then, % | 100, 96, 87 | 0, 0, 0 |
| Enqueue p99 then, ms | 29,987, 7,497, 4,655 | 210, 197, 79 |
| Recovery after a node is killed | -, -, - | -, 8, 8 |

## What is left

- Recovery is slow wherever the normal load takes over 80% of the cores. The work that remains after an overload is retried API requests,
  deferred contacts, and after a takeover the reload and the inherited queues. Their shares were not measured. API requests have no credit and no
  shedding, and that is the next thing to design.
- A node's profile is flat. The reconciler has 23% of its main process, the connections about 11%, the event loop 11% and contacts 7%.
- An ingress that is itself saturated serves in order of arrival, so receipts are lost with the rest. That began near 54,000 a second on six processes.
