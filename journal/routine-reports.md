# The cost of a report that changes nothing

## Problem

Four of five uplinks at dawn repeat their collar's status with a new position. Each took the whole path through the reconciler, about 120 Python calls for protocol 2 and 200 for
protocol 3, and then the upsert of 110 lines. In a running node, that was about 95 of 375 µs for each uplink, and in the primary a quarter of all statement time.

## The store

300,000 contacts with real uplink orders, in batches of 500, on one server of a busy machine. Each figure is the median of four alternating passes, in µs for each contact.

| Design | Primary | Node | WAL, bytes |
|---|---|---|---|
| The upsert | 25.3 | 4.4 | 525 |
| An `UPDATE` of 13 columns from arrays | 13.8 | 7.3 | 458 |
| The same, which also compares nine status columns | 14.3 | 10.4 | 458 |
| The same on a table of only those 13 columns | 15.4 | 7.3 | 431 |
| Appending packed entries, and nothing else | 1.2 | 2.4 | 22 |

The guess that a narrow table would be cheaper was wrong. The cost is the index lookup, the cold heap page and its pruning, and not the row's width.

**The plan was the last row, with the owner holding the live state. The second row was built instead, and it costs about 20 µs more in the three servers.** The reasons:

- About 25 statements read a contact's time or position. They decide on silence, on the warnings of an edit, on lasting conditions, on proofs, on restores and on retired collars. Each would need
  the blocks or the owner, and a stale answer there is a wrong one.
- Those rules stay true if a row is written at least every 20 minutes, because silence starts at 15 and counts from 30. That is one upsert for 3.5 reports, or about 10 µs of the 25.
- Each edit and status read would then unpack its ranch's last 20 minutes. That was estimated at 5 µs for each uplink, and not built.

So the gain that remains is an estimated 10 µs in the store and as much in the node, unless silence becomes a fact that the owner writes. It was [measured later](#the-log-measured).
The positions do go to [packed blocks](tracks.md).

### The log, measured

The store's cost had not fallen, so the estimate was replaced by a prototype. `python -m benchmarks.contact_designs` has 220,000 collars on the replicated store. Each figure is the median of three rounds on a busy machine, in µs and bytes for each report.

| Design | Primary | Both standbys | WAL |
|---|---|---|---|
| **A row update**, as in the product | 14.2 | 9.7 | 316 |
| The same in half-empty pages, which are rarely pruned | 12.3 | 7.5 | 269 |
| The same in an unlogged table | 11.1 | 0.3 | 0 |
| Appending 10 s of a ranch's reports as one row | 2.4 | 1.6 | 223 |
| and merging that log into the rows every 15 minutes | 5.1 | 3.5 | 110 |

The log costs 12.6 µs instead of 23.9. But reading the positions of one herd then takes 1.6 ms instead of 0.2, and grows with the ranch. The benchmark's farmers make about 35 reads of positions for 7,500 uplinks, which adds 6.5 µs.
**So the log would gain about 5 µs, of over 100, and it was again not built.** Silence as a written fact would allow an hourly merge, which saves 6 µs more, but a reader would then unpack four times as much.

**Wrong guess:** that an entry has 22 bytes. To recognize a replay, a new owner needs the collar's uplink order, with up to 16 fingerprints, which the prototype takes as 140 bytes. The log therefore saves no WAL.

Half-empty pages cannot be kept, because PostgreSQL has one fill factor for both inserts and pruning. An unlogged table is empty after a failover, and rebuilding three million rows would exceed the 20 s in which writes must resume.

### Who knows that a contact is routine?

| Option | Verdict |
|---|---|
| The node names the contact that it repeats, and the update compares its time. | A first contact or an escape is written early, from the same uplink, but before its receipt is judged. The stored status can then differ from the one that the node remembers, for ever. |
| The update compares every status column. | Right, but 3 µs dearer in the node, and a new column can be forgotten. |
| A 32-bit digest of the status | At 30 million changes a day, one in five months would be lost. |
| The row keeps the encoded status, of about 35 bytes. | Chosen. It needs no state in the node, and a new field of `Contact` is part of it by default. |

Other writers change a row without its status, such as an erasure, an escape or a restore. The update's remaining conditions send those rows to the upsert. A differential test writes 1,500 random
contacts both ways. Removing each of twelve conditions in turn showed that it missed four, so three got directed sequences. No sequence needs the fourth.

## The node

A replay of 60,000 idle uplinks of 12,000 collars, half of them fenced, in µs for each uplink. A running node takes two to three times as long, because its caches are cold.

| | Protocol 2 | Protocol 3 |
|---|---|---|
| The full path | 36 | 52 to 66 |
| The short path | 24 | 22 |
| Calls, before and after | 122, 92 | 197, 122 |

The short path skips only the reading of the status. The gateways' bookkeeping and the decision to answer run as before, so a due move, a set-up or a new key needs no invalidation.
A collar is settled only while its record is the same object as at its last full report, which covers every receipt, edit and escape.

**`cuesta bench` never took the short path at first.** It measures each collar's second report, and the reload after a first contact replaced the record. A reload that changes only the contact's
fields now keeps a collar settled. Four runs of the benchmark had shown no gain, which was wrongly put down to noise.

The differential test compares the whole state after every event of 120 fault runs and ten simulated cells. It found one difference at once: a collar of protocol 3 without a fence gets the arrival time
as its report time, not the timestamp.

A second decoder for idle reports of protocol 2, without the bit reader, took 1.5 µs instead of 2.9. It was 40 lines of duplicated layout, and was dropped. For protocol 3, whose brief reports have a fixed
layout, the same idea saved about 15 µs, and was kept.
