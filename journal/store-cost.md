# The CPU time of the replicated store

## Problem

A million collars at 18,000 uplinks a second took 3.7 cores of the store, or 205 µs an uplink. The goal was 90 µs. **It was missed.**

All runs below use `python -m benchmarks.load.store_costs` on 8-core virtual machines, whose speed varies by a third from run to run. Its default
is a quarter of that load. Fixed costs weigh four times as much there, and fewer commits share a flush, so the same code took 280 to 320 µs.

## Where the time went

| µs per uplink, at 4,500 a second | `fa19fd0` | `b119629` |
|---|---|---|
| The primary's sessions | 191 | 142 |
| Sending and receiving WAL, with the flushes | 47 | 36 |
| Replay on both standbys | 22 | 19 |
| etcd | 34 | 19 |
| Patroni | 7 | 7 |
| All of the store, on that machine | 309 | 225 |
| The same on two other machines | 320, 293 | 228, 240 |
| 60,000 collars at 1,100 a second, on those three | 484, 707, 698 | 386, 509, 529 |

In a run of the old code with 172 µs in the sessions, executing statements took 83 µs, planning them 37, and 52 were in neither. That rest is
probably round trips, of which there were about 1,000 a second, and the primary's part of 150 commits. The upsert of contacts took 29 µs, and no other
statement over 8. In `perf`, encryption had under 1% and page checksums 0.4%. There are no triggers, and no index covers a column that a contact changes.

## Changes

Each gain is from a single pair of runs. Where changes shared a run, it is read from the statements or processes that only that change affects.

| Change | Gain by itself |
|---|---|
| Edits, loads, contacts, leases and periodic checks reuse their query plans. | Planning fell from 37 to 5 µs. |
| A cache of 1 GB, and 4 GB of WAL between checkpoints | With both sixteen times smaller, which is their former ratio to a million collars, the store took 339 µs instead of 276, and wrote 14.6 MB of WAL a second instead of 2.3. |
| etcd has one thread and half as many heartbeats, and our two checks of it sleep while they cannot fail. | Measured together: 30 to 16 µs, or 0.06 cores. The failover gaps stayed between 10.4 and 15.6 s. |
| Polls that find nothing have no replication barrier. | 135 commits a second instead of 150 |
| The scan for lasting states covers at most 500 collars a second. | 13 to 4 µs of execution |
| The owner loads an edit once, instead of also for the API's wait. | 10 loads a second instead of 15 |
| `commit_delay` of 4 ms while another transaction writes | Sending and receiving WAL fell from 43 to 37 µs. At 1,100 a second, nothing changed. |
| The upsert looks each row up once, and materializes its batch less often. | 23.5 to 20.5 µs in a loop on one server |
| A periodic write counts as a collar's first contact. | 133 commits a second instead of 231. That cost had been added after `fa19fd0`. |
| A new connection looks up its array types at once. | One query of 10 to 20 ms instead of up to six |
| Smaller samples for `ANALYZE`; a longer pause after a slow batch of receipts | Neither was measured alone. |

With a million collars at 4,500 uplinks a second, the store took 344 µs before and 239 µs after, in one run each.

A reused plan has two risks. It searches an array parameter linearly for each row, so an operation on over 1,000 collars still plans each statement.
And it can start a join from the wrong table: one query scanned all contacts, and now uses a subquery. So reuse did not become the default.

## Designs that were not kept

These are µs per contact in a loop on one server, as the mean of three passes over 20,000 rows.

| Design | Primary | Why not |
|---|---|---|
| The upsert, as it is now | 20.5 | |
| A plain `UPDATE` with the same assignments, after counting that all rows exist | 31, where the upsert took 29 in the same two passes | The count costs what the update saves. |
| A second, narrow `UPDATE` for contacts that change no status, with JSON columns | 13.9 | It saves about 4% of the store, and needs a second copy of the rules, and a fallback to the upsert. |
| Appending five contacts per row to a log | 1.4 | This is the roofline, and the cost of reading is missing from it. See below. |

Binary arrays saved the server 5 µs and cost the node 8 more. An array of a composite type moved 4 µs from one to the other. Raising the thresholds at
which `malloc` returns memory had no effect beyond the noise.

Packing contacts looked like the large gain. But an idle collar reports every 300 s, so merging a log into rows later writes as many rows as now.
The packed form would have to be permanent, and then every status query, the assessment of risk, the change feed and the erasure of positions
would have to unpack it. A batch of 0.5 s has only about five contacts of one ranch. Contacts cause about 60 of the 225 µs, with their
replay, so even free contacts would miss the goal on these machines. The rest is spread over about 110 transactions a second.

## Contacts in an overload

All contacts used to wait for the end of an overload. Now a contact is urgent if a hash of the collar's status has changed, and only the others wait.
Afterwards, each write takes the new contacts and 50 ms of the backlog.

The lag is the longest time for which a collar had a receipt but no contact with its version, sampled each second in the `burst` case.

| Code | Lag |
|---|---|
| `fa19fd0` | 17 s |
| Urgent contacts never wait | 0 and 10 s |
| After a lock timeout, the batch is also halved instead of split by ranch | 1 to 3 s in nine runs |

The 10 s were unexpected. While the CPU is short, an ordinary transaction holds its locks for over 50 ms, which happened one to five times in each
run. The batch then became up to 47 transactions in a row.

In those nine bursts, one of 24,202 receipts and escapes was refused. The slowest release took 0.5 to 1.2 s in seven. In two it took 2.04 and 2.09 s,
which misses the target of 2 s; those were not traced. The guess that receipts wait for locks or connections was wrong: in two traced bursts, no batch of receipts had a lock timeout or failed, and over 90% took under 0.25 s.
Four fifths of the busy sessions were waiting for their client.

## Takeover

In the `takeover` case, two nodes inherit 100,000 collars. That took them under 4 s, but they then loaded 200,000 standby copies at full speed, and
they stayed saturated for 10 s. Service was normal after 6 s. With standby copies limited to a fifth of the time it was normal after 4 s, and on
`b119629` after 2, 3 and 3 s.

## The second profile

At a million collars and 15,000 uplinks a second, the store still cost as much as that of release 0.4.2, and the goal was 0.35 times that. These runs had half of that size:
`store_costs --collars 500000 --rate 7500 --nodes 5 --statements 45 --wal`. Other work kept the 32 cores at a load average near 40. The costs that do not grow with the load weigh twice as much here as at full size.

| µs per uplink | `014a94c4` | With first contacts as a list |
|---|---|---|
| Publishing and loading the first contacts of the warm-up | 25 | 0 |
| The update of routine contacts | 19 | 16 |
| The upsert, with its unfenced periods | 10 | 8 |
| Receipts | 7 | 7 |
| The progress of edits | 4 | 5 |
| The periodic counts of animals and of lagging collars | 5 | 4 |
| All other statements, and planning | 21 | 15 |
| The sessions' time outside statements: the kernel, TLS and starting executors | 20 | 17 |
| Replay on both standbys | 17 | 14 |
| Sending and receiving WAL | 22 | 19 |
| etcd, Patroni and the other processes | 31 | 28 |
| **All of the store** | **181** | **132** |
| Commits a second; WAL bytes per uplink | 259; 636 | 180; 497 |

The first run was measured for 20 s and the second for 30 s, one after the other. Triggers write 13 bytes of WAL per uplink, and the packed names nothing. Of the second run's 497 bytes, 339 are updates and prunings of `contacts`.
In `perf`, no function of PostgreSQL has over 6%. The largest are cache misses: the buffer table, B-tree comparisons and pinning.

### First contacts

**The benchmark's steady phases had mostly measured the warm-up's end.** Each first contact rewrote its row of `collars`, and made two nodes load the whole record again. That took one transaction for each ranch, and a node did
four a second, so the backlog of 500,000 collars lasted over a minute. A revision now [lists the DevEUIs](bugs/first-contacts-in-a-failover.md), ten ranches to a statement, and the nodes read seven columns of each contact.

Twenty ranches to a statement were tried. A node runs two loads at a time, so the loads then queued, ahead of those of edits. With five nodes and a million collars, their tail still cost 9 µs in the second phase.

While every uplink is a first contact, the list gains nothing measurable: 447 and 454 µs in two simultaneous runs with `--first-contacts`, at a load average of 90. The upsert and its three following statements take 235 to 290 µs there.
A first contact inserts five rows, with about ten index entries, and is then updated again. Since release 0.4.2, it has gained the `unknown` incident, the check for an earlier refitting, the entry in `status_log` and the index
on `capabilities`. That release was not profiled, so these are only the probable cause of its lower cost. Setting `unfenced_since` in the insert and a statement-level trigger would save an estimated 12%, with a second copy of two rules.
It was left, because a collar pays it once: 20 CPU minutes for three million.

### The WAL

**Wrong guess:** that 18.5 MB a second, or 1,230 bytes per uplink, was the steady rate. Between checkpoints it is 500 bytes. The rest is probably page images: registration and the warm-up write enough WAL to start a checkpoint, after which the load
touches every page of `contacts` within seconds, and the publication touched every page of `collars`. A run of a million collars at 7,500 a second still had 145 bytes of images of `collars` per uplink.

| Change | Gain by itself |
|---|---|
| `wal_compression = lz4` | With a checkpoint every 30 s, 2.4 MB a second instead of 3.7, and 364 µs instead of 387, in two simultaneous runs of 100,000 collars. The latter is within the noise. |
| Stimulus counts are no longer a part of a contact. | A changed count no longer needs the upsert. Not measured, because the benchmark's collars give no stimuli. |
| The [log of routine contacts](pushed-views.md#a-log-of-routine-contacts) | It **costs** 20 to 40 bytes of WAL per uplink, and no CPU time that a run could show. |

### The progress of an edit

For 110 collars, half of them confirmed, the statement took 1.75 ms in a loop. Omitting the contacts of confirmed collars made that 1.45, and computing and sorting seven facts instead of fifteen 1.15. These are the medians of three noisy passes.
It still costs 10 µs for each collar of the edit. Counters would need a writer for silence, which no row records. A console does not pay this, because its view counts in memory.

### What stands in the way

The goal is 72 µs. At full size, etcd, Patroni and the flushes should take about 25, and routine contacts with their replay 27. That leaves 20 for edits, reads, receipts and checks, which take about 55, in pieces of at most 8.
A [log instead of row updates](routine-reports.md#the-log-measured) would gain about 5. Huge pages for the shared buffers may help with the cache misses, but need a setting of the kernel, and were not tried.

## With three million collars

At the peak of the simulated dawn, on commit a51e839b, the 8-core primary was 50% to 60% busy, and 80% just after a machine of nodes was lost. In one sample, no statement took over 0.55 cores. The largest were the
[timed barrier](replication-barrier.md#what-barriers-cost) and the [scans of the views](pushed-views.md#reloads-without-a-scan-and-resumption-in-the-tick), which have since been cut. So has the nodes' poll of escapes, which another sample showed at 1.2 cores.

The routine update and the receipts were left as they are, so **the goal per uplink is still missed**. With 200,000 collars, 2,000 uplinks a second and 700 consoles, all statements took 92 of the store's 297 µs.
The routine update had 16, the receipts 8, and no other over 6. So even free routine contacts and receipts would save under a tenth there.
