# Pushing a ranch's changes to its consoles

## Problem

A console of release 0.4.2 polled four routes every 2 s, and each poll rescanned its ranch: 58 ms of CPU, or 29 ms a second. The
budget for 10,000 consoles on 7,000 ranches is four cores, or 0.57 ms a second for a ranch. Meanwhile 10,000 positions and some
hundred statuses change each second.

## Where the view comes from

Only the last option was built. The costs of the others are estimates.

| Option | Verdict |
|---|---|
| The owner's memory, checked against a status revision | The owner knows nothing of herds' counts, warnings or flags, so each rule would exist twice. Its event loop is the scarcest resource, and API nodes are mostly not the owner. |
| A status revision, then a shared rescan of the ranch | At 15 ms for the herds and about 400 changed ranches a second, six cores. A ranch of 55,000 takes 0.6 s. Receipts and contacts would also contend for the counter. |
| The [change feed's](change-feed.md) scan of `xmin`, every second | 2 µs a collar is six cores at three million. |
| **A log of changed DevEUIs, written by triggers** | No writer has a duty or takes a lock, and a view reads only those collars, through the same SQL and rules as the routes. |

A view holds one reference for each collar, to a shared tuple of its cohort, facts and animal state. A herd's counts follow from
those by the routes' own function. It holds no collar's JSON, which would take 2 GB: a newcomer's collars come from the change feed,
whose cursor the stream advances. So no node keeps a backlog, and any node continues any stream.

The log is read by snapshot: the entries from the previous snapshot's `xmax` on, and those of its running transactions. A first draft
made the table unlogged. A crash restart empties such a table without changing anything that a reader can compare, so it is logged.

## Why P3 holds

- Every message comes from one snapshot that has passed the [replication barrier](replication-barrier.md).
- A view's snapshots are serial. A tick that overlaps a reload of a ranch discards its result for that ranch, and keeps the DevEUIs.
- A stream's first message comes from a snapshot that began after its request.
- Tokens are checked in the snapshot of the data, so nothing that was committed after a revocation is sent.
- A paused node or a proxy can deliver an old message late. Each message therefore says how long after the request it was read. The
  client adds that to its own time of the request, and needs no synchronized clock.

`tests/node/test_view_faults.py` checks these through kills, pauses and partitions. `tests/promise_check` applies its rules for
statuses, herds, escapes and revocations to each message. One recording of 90 s, with seed 7, had 1,254 messages and no violation.

## What is not prompt

Positions, gateways, estimates and standing warnings change without a status. They are read in turns, with the intervals of
`api/views/hub.py`. Reassessing a ranch's warnings takes about 15 ms, so doing it for each receipt would cost more than the whole budget.
It follows each change of a plan, a map, a membership or a readiness, and otherwise takes up to five minutes in the largest fleets.
A routine report only moves times. Facts that depend on those alone, such as a report that still names an older version, wait for the sweep.

## Where the time goes

All runs shared 32 virtual cores with other work, at a load average of 40 to 150, so CPU times are high and vary. The figures are cores, without the load generators.

| Run | API | Nodes | Store | nginx | Ingress | Total | `console` p50 and p99, ms |
|---|---|---|---|---|---|---|---|
| 60,000 collars, 300 consoles | 0.16 | 0.67 | 0.55 | 0.03 | 0.22 | 1.63 | 439, 859 |
| No console | 0.07 | 0.76 | 0.50 | 0.01 | 0.26 | 1.60 | |
| 300 consoles | 0.17 | 0.80 | 0.66 | 0.03 | 0.26 | 1.92 | 420, 788 |
| No console | 0.07 | 0.77 | 0.51 | 0.01 | 0.27 | 1.63 | |
| 300,000 collars, two nodes, 1,000 consoles | 0.22 | 0.79 | 0.66 | 0.04 | 0.23 | 1.94 | 459, 841 |
| No console | 0.09 | 0.93 | 0.76 | 0.01 | 0.23 | 2.02 | |
| 600,000 collars, 2,000 consoles, before the two changes below | 0.37 | 1.29 | 0.92 | 0.07 | 0.28 | 2.93 | 608, 1,215 |

At 300,000 collars, the nodes and the store vary by more than the consoles add. The API and nginx add 0.16 cores, which would be 1.6 for 10,000
consoles. With the nodes' share in the profile below, and a similar guess for the store, the total would be three to four. That was not run.

Half of a tick, 250 ms, is the floor of the median. A run of 300,000 collars on one node, at a load average of 150, shed half of its
webhooks, and its p99 was 2.0 s. In the run of 600,000, each of three stream workers used 0.08 cores, and a profile showed:

| Part | Share |
|---|---|
| Statements, with the decoding of their rows | 21% of the worker |
| Encoding collars | 16% of the worker |
| Reloads; gateways and estimates; herds' counts; relaying messages | 7%, 6%, 5% and 8% of the worker |
| Writing messages to nginx | 6% of the node |
| Completion estimates | 6% of the node |

Two changes followed. Collars are encoded without pydantic, and reading a ranch's gateways no longer estimates its completion, which was
two thirds of the estimates' time. They were not timed apart. What remains is mostly one TLS write and one relayed call for each message, of
which the heartbeats are the majority. Letting nginx reach the stream worker directly would remove the relay.

## A log of routine contacts

At three million collars, the sweep was the primary's top statement. It visited the contact of every watched collar, and then read and sent each changed collar whole. It also ran inside the tick, and so delayed statuses.

| Option | Verdict |
|---|---|
| A row in `status_log` for each routine contact | A trigger costs about as much as the update itself. Not built. |
| A log with each contact's values | About 60 bytes for each, and an old entry could overtake an erasure or a reload. Not built. |
| The tracks' recent positions | They are 10 s late, in another transaction, and have no battery. Not built. |
| **One row for each batch, with only the DevEUIs** | A sweep reads seven columns of those collars in its own snapshot, so a superfluous or repeated entry is harmless. |

A message carries those columns as `telemetry`. Without the scan, a cursor is right only if everything else is logged too, so the triggers now log every other update of a collar or a contact. A view keeps each collar's
last contact time, from which it finds the onset of silence. A few facts depend on a report's time, such as a report of an older version after a receipt. Collars that can have one are marked when they are read, and are then read whole.

Two simultaneous runs had 300,000 collars, 1,500 uplinks a second and 1,000 consoles, at a load average of 70:

| | Before | After |
|---|---|---|
| The scan, and reading the changed collars, in cores | 0.159 | 0.015 |
| API workers, in cores | 0.238 | 0.229 |
| The `console` p99 of two phases, in s | 0.86, 1.14 | 0.86, 0.90 |

On an idle machine, three alternating pairs of such runs then showed that the consoles add 0.16 cores: 0.11 in the API workers, 0.03 each in the nodes and nginx, and no more than the variation in the store.
While first contacts are being announced they add 0.43, probably because each announcement reloads its ranch's view.

**Wrong guess:** that the workers would gain as much. A profile of a stream worker is flat: a third is reloads, a third ticks, and a tenth relaying. In the node, a sixth of the samples are the one TCP write of each message.

The routine update first marked itself by inverting a new last column. PostgreSQL omits an updated row's unchanged end from the WAL, so that logged every status again. It now suspends the trigger with a setting of its transaction.

## Event streams

Each idle stream polled its ranch every second. One statement now reads the last sequence number of all ranches with a stream. In
`benchmarks.idle_streams`, 4,000 streams add 0.81 cores, against 3.1 in an earlier measurement of release 0.4.2. They still end after 30 s, as documented,
so they reconnect 130 times a second, which is probably most of the rest.

## Wrong guesses

- Streams first lasted 30 minutes by default. A test that reads every route then hung, as any such client would. The client now asks for its duration.
- A test's proxy buffers whole responses, and the console never opened behind it. Real proxies do that too, so a page whose first stream
  times out asks for one message at a time. Only the first stream decides, or a paused node would turn thousands of consoles into pollers.
- A failing tick went unnoticed by the browser tests, because each console reconnected and showed the right state. Only the benchmark's median
  of 2.8 s showed it. The tests of `tests/api/test_views.py` therefore never reconnect.
- A reload first read the gateways too. That takes 0.5 s in a ranch of 55,000 waiting collars, and delayed its statuses.

## Reloads without a scan, and resumption in the tick

With three million collars and 10,000 consoles, the scan of a reload took 1.25 to 1.5 of the primary's 8 cores during the warm-up. After a failover, consoles took up to 152 s to show
a receipt. Reading the code gave six causes. They were fixed together, and not timed apart.

| Cause | Change |
|---|---|
| Each publication of first contacts raised its ranch's revision, up to 600 times a second, and so reloaded the view. | A tick counts the rows of `first_contacts` since the view's revision. If they explain every step, the view continues. |
| Every reload looked up all of the ranch's contacts, and read whole each collar that had reported since the last sweep. | It reads the collars with a higher revision, and those that a sweep would read whole. Only a gap in the logs or a newcomer needs the scan. |
| The logs were trusted for 20 s, which is less than a failover, so every view was scanned afterwards. A failed reload also invalidated its view. | They are kept for 90 s, and a failed read changes nothing. |
| Each reconnection had its own transaction with two scans, two at a time, and each waited for the barrier and the owner. | A view remembers the DevEUIs after each of its cursors for 70 s. One tick admits all newcomers that bring such a cursor. Six reloads run at once. |
| Each reconnection committed its token's last use, and held one of four connections until the standby answered. | The uses share one statement. |
| The resulting queue refused requests, with a `Retry-After` that lets 25 return each second. That is 33 s for a worker's 830 consoles. | The request of a view's stream is never shed. It costs one lookup, and the hub limits the rest. |

A reload cannot skip the logs and leave statuses to the next tick. It counts its herds in its own snapshot, and a later count from older members would regress.
A reload also scans when a collar falls silent. Otherwise it showed the silence without a new checkpoint, and a clock that then stepped back never ended it.

| Option | Verdict |
|---|---|
| Heartbeats during an outage, so that streams survive it | The console reconnects after 14.5 s without a current message, whatever the stream does, and a node that alone lacks the database must lose its clients. Only the simulated consoles would have gained. |
| Reading every collar with timed facts in a reload, instead of the log of routine contacts | Written first. All silent collars count as such, so a ranch with over 10,000 of them would have ended its streams at every edit. |
| Recording a newcomer's missed collars as changes of the view | Two polling clients would pass them back and forth for ever. The history has only what the logs have named. |
| Replaying the encoded messages | It needs no read, but 70 s of them are an estimated 200 MB at this size, and a message's statuses must follow its request. |

The read of the logs also had a **parallel plan**. A reused plan expects a third of the table for `transaction_id >= $1`, so every tick forked workers. No session now plans a parallel query.

`python -m benchmarks.load.targets consoles-failover consoles-takeover` has 300,000 collars, 1,000 consoles and three nodes. Each commit ran once, at a load average of 40.
The figures are the p99 from a receipt's uplink to the console, in seconds, for phases of 5 s. Edits succeeded again about 14 s after the primary was paused.

| Receipts from | `a51e839b` | `19d6e889` |
|---|---|---|
| 0 to 5 s after the primary's pause | 19.4 | 16.4 |
| 10 to 15 s | 8.9 | 5.4 |
| 15 to 20 s | 3.7 | 0.65 |
| 0 to 5 s after a node's kill | 5.7 | 4.6 |

So this size does not reproduce the minutes of the large run, in which the primary was saturated. A killed node's views are still built from nothing, which with
the console's delay of 1 to 3 s before a retry is most of the last row.

On commit 43f1eaf2 and a busy machine, 1,000 consoles with 300,000 collars added 0.14 cores in the steady phase: 0.14 in the API and 0.03 in nginx, with less elsewhere. The phase that announces first contacts
took 1.76 cores with them and 1.91 without, so their cost is within the noise there. On an idle machine, commit be36d458 had taken 2.24 and 1.81, and 1.48 and 1.32 in the steady phase.
