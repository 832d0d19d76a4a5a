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

## Second round: cost and recovery

`--timeline` shows each second's CPU time by kind of process. The machines' noise is larger than most single gains. Only the figure
marked "within one run" is a controlled comparison. The others compare single runs, and include changes to the node and the store.

### The ingress's cost

| Change | Measured |
|---|---|
| One poll of all sockets per batch, and four processes instead of six | 3.1 to 2.7 cores at 18,000/s. At 1,100/s, with one process instead of two, 0.4 to 0.3. |
| A cache of request heads, peeking at short reports, validating a gateway's id once, and no queue while there is credit | Together, and with Debian's optimized Python: 2.7 to 2.2 cores. The regular expressions had taken 2.3 of the 7.3 µs of parsing, and classifying 4.4 µs. |
| Blocking between batches, so that responses share the wake-up | Within one run: 7% to 16% less at 1,100/s, and from 3% more to 10% less in the burst. |
| Six processes again | Four saturated at about 50,000/s. Six use 2.4 cores at 18,000/s. |
| A WebSocket client without tasks; refusing at once what would time out; cheaper new connections | Not measured by themselves. |

The result is 130 µs an uplink, against an aim of 80. The wrong guess was that wake-ups dominated. After they were gone, the interpreter
still had half of the time, at three times its cost in a loop with warm caches. In the burst, the kernel has 37%, and sending responses alone 27%.
The marginal cost in `ramp-2` is about 65 µs a webhook. A smaller decoder for shed webhooks would gain an estimated 12%, and was not written.

### What remains after a cause

| Work | Observation | Policy |
|---|---|---|
| A standing queue | One just below the old 1 s timeout drains only with the spare capacity. | A backlog may last for 1.5 s. |
| API requests | After the worst bursts, the workers used 0.7 to 0.9 cores for 6 to 15 s, against 0.1 normally. nginx used up to 0.5 during them, probably for TLS handshakes. | Below. |
| Deferred contacts | The store used about 0.4 cores more for 4 s. | They now get a tenth of the time. |
| Reloads after a killed node | Service is normal after 1 to 2 s. | No further limit. |
| The sender's own backlog | After a paused ingress, it kept the ingress saturated for 5 s more. | None. |

| Limit on API requests | Answered per second in four bursts | Afterwards |
|---|---|---|
| None | 1,510, 876, 969, 1,108 | Normal after 1 s. With the costlier ingress before it, one run refused 96 of 527 receipts. |
| One read and one write whenever webhooks are shed | 4,543, 1,198, 1,857, 1,766 | Reads took up to 23 s. Three seeds of the search refused webhooks after 10 s. |
| The same, only while receipts are late (chosen) | 1,048, 744, 6,010, 1,208 | The same three seeds were normal after 8 to 9 s. |

A shed webhook is gone, but a refused API request returns. So refusing only moves the work to after the cause, and adds to it. `Retry-After`
now grows with the number of refusals. That did not end the repetitions of a million collars on a starved host, where requests also time out in nginx.

### Against release 0.2.0

`394afd30` alternated with the release on three machines for each server. A dash means that the run ended before service was normal.

| 60,000 collars | Server | 0.2.0 | `394afd30` |
|---|---|---|---|
| Burst, answered per second | TTS | 1,834, 2,543, 3,443 | 1,942, 3,628, 3,975 |
| | ChirpStack | 2,512, 2,172, 280 | 1,095, 1,428, 745 |
| Burst, receipts refused, % | TTS | 82, 76, 66 | 0, 0, 0 |
| | ChirpStack | 77, 78, 97 | 0, 0, 0 |
| Burst, recovery in s | TTS | 1, 1, 1 | 1, 1, 1 |
| | ChirpStack | 1, 1, - | 1, 1, 1 |
| Pause of 4 s | TTS | 12, 4, 9 | 1, 1, 1 |
| | ChirpStack | 5, 3, 6 | 1, 1, 1 |
| Pause of 8 s | TTS | -, 14, 14 | 1, 1, 1 |
| | ChirpStack | 8, -, - | 2, 1, 1 |
| Pause of 30 s | TTS | 9, -, 20 | 3, 3, 4 |
| | ChirpStack | 6, 8, 20 | 3, 4, 4 |
| Enqueue p99 from idle, ms | TTS | 74, 65, 85 | 14, 16, 65 |
| | ChirpStack | 117, 101, 110 | 17, 19, 39 |
| The same with a node down | TTS | 78, 62, 76 | 13, 15, 25 |
| | ChirpStack | 96, 81, 73 | 24, 21, 28 |
| Backlog, live receipts refused, % | TTS | 7, 8, 6 | 0, 0, 0 |

Both recovered from a restart of the ingress in 1 s. A million collars alternated once: the release answered 1,254 to 3,601 of 18,000 a second, and
`394afd30` all. On earlier commits of this round, an emergency release took over 2 s in several bursts, and one run of 50 in the search still refused webhooks after 15 s.

### Corrections to the benchmarks

- Every case now begins after each collar has reported, and so do the probes of delivery gaps. A collar's first downlink waits for its first contact,
  so unheard probes showed each database failover as a gap of 11 to 13 s. On The Things Stack it is now at most 0.6 s.
- The generator closed a connection 5 s after the request's scheduled time, so a late generator closed all of them. It now counts from the sending.
  The request still fails 5 s after its scheduled time.
- One `million-overload` run reported 220 wrong collars, which is the size of two herds. Its edits took over 90 s, after which the generator gave up
  without knowing whether they were saved. That is the probable cause, but the violations were not printed. With 600 s of retries, a worse run had none.

### What is left

- API requests have one TLS connection each from nginx, and are repeated after its 6 s timeout. That loop is the main work in the slowest recoveries that were inspected.
- A saturated ingress still serves in order of arrival. On a quiet host at 54,000/s, an earlier commit refused none of 3,920 receipts in 12 s, and another
  none of 17,987 in 20 s. With 6 to 12 cores withheld, nearly all timed out.
- On ChirpStack, 5 of 20 database failovers of `chaos` still had a delivery gap of 3 to 15 s. In the traced runs, all 85 withdrawn probe downlinks waited for a first contact that the node did not
  know to be saved, although the collar had reported. That rule is newer than the one gap of 16 s that was seen earlier, which stays unexplained.
