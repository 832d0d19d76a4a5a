# Reports that say what the backend used to guess

**Problem.** Protocols 1 and 2 give a report neither a tag nor a counter. The backend inferred order from frame counters, sessions and
timestamps: 21 stored fields, 19 fields in each log entry, and a cost model for faults. After four rounds of fixes, 45% of the runs with
all faults still had one event too many, and 7% merged two escapes ([undecidable order](undecidable-order.md)). Whoever held the webhook
token could also set any status ([unsigned reports](bugs/unsigned-reports.md)).

**Decision.** The heuristics are frozen in `reports/legacy`, behind `ReportTracker`. 300 runs of the escape search stored identical
data before and after that move. Protocol 3 has its own tracker and log in `reports/authenticated`.

| 40 reports a run, all faults | Hidden | Merged | One more event |
|---|---|---|---|
| Protocol 1, 5,000 runs (the earlier search) | 1 | 7.3% | 45% |
| Protocol 3, 5,000 runs from the fresh seed 400,000 | 0 | 0 | 0 |

The second row showed 40,492 escapes, a quarter of them only by the count. It has eight further faults: reboots, lost flash, invalid fixes, 11-byte reports, changes between reports, steps of the backend's
clock, a former owner that still gets webhooks, and invented webhooks. About half of its runs begin at the count 240, so that it can wrap.
`python -m tests.reconciler.escape_search --protocol 3 --first-seed 400000` repeats it.

An idle uplink costs the reconciler 35 to 46 µs with protocol 3, against 46 to 59 with protocol 2 (CPU time, 300 collars, best of 25 rounds, on a
loaded machine). A quarter of that is decoding and the CMAC. The tag costs less than the heuristics that it replaces.

## What the first specification lacked

| First draft | Why it failed | Final |
|---|---|---|
| The count also rises at a valid fix outside a fence that is not entered | An even count then proves no return, and a new fence would end an escape. | Only a return ends it |
| Receipts as in protocol 2 | The network server could paste one into a protocol 2 report, and fake a rollback. | Receipts are masked |
| An 11-byte transfer sends only untagged progress | The collar would look silent for up to 12 hours. | A tagged report after 600 s |

## Where the count is unwrapped

| Option | Assessment |
|---|---|
| The owner keeps a 64-bit count | A standby's copy can be over 255 changes old during an outage. Its numbers would then collide with stored escapes, and hide one. |
| The log unwraps along the report counter | Chosen. Every change is in the log, so neighbours are close. |

## Escapes that only a count shows

The log could derive them from two neighbouring entries. But a replay from before a prune, or the count of a collar that was carried to its next animal,
would then invent escapes. So the owner adds one placeholder entry for each skipped odd value, which passes the same filters as any escaped report, and which
a delayed real report replaces without a second event. A prune records the highest number that it has deleted, so that no replay enters again.

The cost is an event for each brief crossing that a collar counts between two reports. Whether farmers want an alert for those needs field data.

## Rollbacks

| Option | Assessment |
|---|---|
| Accept old reports after some silence | Whoever can drop reports could then invent them. |
| Any valid old receipt | A replay from before the upgrade has one. |
| One for a version from after the upgrade | A proof contains such receipts. |
| That, and 11 minutes without an authentic report | Chosen |

Most rollbacks follow the upgrade before any new fence, so the evidence would not exist. The backend therefore answers an overdue collar's old reports without storing
them, and assigns its plan again. The first design kept a second `CollarState` for that. Separating the time of the latest uplink from that of the latest contact was enough,
and the untagged progress reports needed the same separation.

At first any old report of an overdue collar caused that new version. A simulation with forged reports then broke P2 and P3 in about one run of 15: one invented report with a
wrong tag reached a collar that was out of coverage. The new version now also needs a valid old receipt, of any version.

## Keys

A random new key is lost with the database, and its collar with it. The next key is therefore an HMAC of the present one under the fleet key. An overdue collar's reports are tried with the
next three. Trying them always was rejected: each attempt adds 2⁻³² to a forgery's chance, and a forged success would change the registered key.
The stored order names its key by a hash. Without that, a crash between the contact and the key's commit would make a report under the old key look like one under yet another new key.

A restore could also advance the signing key, as it does the versions. That costs a downlink for every collar just when groups are needed. Instead no collar is sent an earlier generation than it holds.

## What the search found

- Seeds 1666, 2875 and 4839: after a restore that kept the counters, a duplicate of the lost return ended no escape, so the alarm lasted until the next report. Any report now enters the log during an escape.
- Seeds 598, 711, 200730, 203906 and 304036: after such a restore, an escape that continued without a valid fix was not logged again.
- Seed 102767 was the check's error. A replay from eight reboots earlier is outside the 16-bit window of the counter, so its tag cannot be verified. Its escape had had its event.

## What the search could not find

- The model-based test (seed 81000006) flagged `key_mismatch` for an 11-byte position of a collar without a fence. Its tag covers bits that only a nearby point supplies, so its failure says nothing of the key.
- Seed 83000019: a return that only the count showed ended the escape as `not_entered`, which no proof can state. It now ends as contained, and uncertain.
- The downlink simulation had a collar whose boot reports were lost, and whose wide briefs had no nearby point. Its due fence now supplies one, so it needs no request for its state first.
- Any odd count was taken for an escape. A collar that left a fence in the factory, was carried to its next animal, or had one implausible fix then raised a false alarm with its next report
  without a fix. Only containment 3, or an observed rise of the count, now starts an escape. Logging the latter only once hid escapes after a restore in 38 of 1,000 runs, so the order keeps its bound.
- The nonce of the storage challenge is computable, so an invented answer with an invented old version proved a loss of flash. Only the latest authentic report now supplies the version.
