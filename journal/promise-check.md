# An independent check of the promises

## Problem

The simulator and its checker grew with the backend, so they can share its mistakes. Models that wrote none of the product
therefore checked P1 to P7 and the manual for release 0.2.0, and P1 to P8 for release 0.3.0, with harnesses that are not part of the project.

## Release 0.5.0: groups, networks and views

A second model that had written none of the product added 18 rules, each with a planted violation, for a total of 79. It changed no product code.

### Method

| Part | What the recorder does | Rules |
|---|---|---|
| Signed groups | Two ranches of 30 collars form groups behind a mock of The Things Stack with multicast. The faults start with the first set-up. Members are retired and penned, three join late, and fences are redrawn during a rollout. One is stolen, and its key sends forged and replayed messages. | `rules/groups.py`, `check_frame_counters` |
| Networks | A second network has a mock of ChirpStack. Two ranches stay on it, and two move back and forth. A tenth of their uplinks come only with the other network's token. Faults cut one server off, and replace a token. | `rules/networks.py`, `check_network_isolation`, `check_outage_placement` |
| Views | Each ranch's stream changes its node within 20 s. After each new receipt in it, the collars are read at once on a random node. | `rules/views.py`, and the rules of status |
| A pending release | A ranch is locked, so its release is answered as pending. Three nodes are killed, and the fourth loses its database. No request follows. | `check_pending_releases` |

All earlier rules of a ranch apply to these six ranches too. The checker discards a report that only got 403, so any effect of it breaks a rule.
Each kind of fault is now drawn once before any is repeated.

These are **not covered**:

- Groups behind ChirpStack, compact groups, gateways without GPS, scheduled moves in a group, and the replacement of a group, which takes up to an hour.
  Members report in every round instead of every tenth. A run has only 3 to 13 group messages, and at most 4 with a signature.
- Two regions, shared gateways, the duty cycle, and faults during the replacement of a token.
- The delays of a view, restores, wrong clocks, and the other items of the next section's list, except the crash before a release's application.

### Final runs

These ran at the same time on e1b43744, for 600 s each, on a machine of 32 cores with a load average of up to 117. The recorder itself stalled for up to 8 s.

| Seed | Faults | Reports | Operations | Steps of moves | Group frames | Forged receptions | View messages | Checks | Failed checks |
|---|---|---|---|---|---|---|---|---|---|
| 5001 | 17 | 16,523 | 882 | 24 | 33 | 113 | 7,948 | 1,186,144 | 2 lost positions; 5 of `is_reported`, an error of the checker |
| 5002 | 16 | 18,045 | 949 | 28 | 46 | 98 | 10,323 | 1,644,372 | 1 of NET4; 1 `position_at`, in a read and in the view |
| 5003 | 14 | 23,580 | 948 | 26 | 80 | 209 | 13,419 | 2,466,425 | 1 lost position |

**None of the three passed every rule.** No check of P1 to P8, groups, views, networks or releases failed. These failures remain, and no rule was changed for them:

| Failure | What the history shows |
|---|---|
| 3 of 23,862 positions are missing from tracks | Each was reported within 10 s after three nodes were killed. One was a brief report, one an offset from a fence that had arrived 2 s before the kill, and one followed a delayed uplink of an earlier session of protocol 2. The new owner probably lacked the reference. That is not traced, and has no test. |
| 1 of 5,891 downlinks had a second fragment behind it | Three copies of one uplink got 503 or no answer, just after a machine's partition. Two nodes can have answered them. That is not traced. |
| 1 `position_at` is 1.1 s after its report's first 204 | It is the arrival of a second copy of that late webhook, while the ranch changed its owner. |

A further 878 positions were undecodable by the checker's model. None of them was stored wrongly.

| `cuesta simulate chaos --replay`, on e1b43744 | Seed | Confirmed | Unconfirmed | Unreachable | p99 | Violations |
|---|---|---|---|---|---|---|
| With `collar.group_fraction=1` and `warmup_s=7200` | 5004 | 4,336 | 0 | 28 | 15.1 min | 0 in 1,121,466 events |
| Without groups | 5005 | 4,250 | 0 | 25 | 55.3 min | 0 in 651,312 events |

### Earlier runs

The code and the checker changed between these. The failures are those that each run first showed.

| Seed | Load | Groups | Faults | Reports | Failures |
|---|---|---|---|---|---|
| 4801, the former check on a51e839b | 240 s | No | 13 | 5,664 | 5 lost positions |
| 4802 | 420 s | Yes | 22 | 8,562 | The count of moved collars; returns after a rejoin; a stolen member that had not left; 38 lost positions, not classified, on code without the faster retry |
| 4803 | 200 s | No | | | The recorder's lock used the wrong schema. It was not checked. |
| 4804 | 300 s | No | 12 | 9,270 | `position_at`; a rise of stimuli; 204 for retired collars; report times that the recorder had written late |
| 4805 | 600 s | Yes | 9 | 18,123 | The recorder's lock went to a standby, which ended the faults. The count of moved collars; first reports of a session |
| 4806 | 360 s | No | 15 | 6,370 | The count of moved collars; a grazing record; 401 from a restarted ingress; a revoked token; a receipt of a later period |
| 4807 | 600 s | Yes | 27 | 18,932 | The count of moved collars; a grazing record; a revoked token |
| 4808 | 360 s | No | 18 | 10,489 | A revoked token; a reissued move; a counted escape; 1 lost position |
| 4809 | 300 s | No | 14 | 9,239 | None |
| 4810 | 420 s | Yes | 17 | 14,093 | Returns after lost webhooks; a receipt of a later period; 1 lost position, 1 s after a kill |
| 4811 | 40 s | No | 2 | 2,077 | None |
| 4812 | 270 s | No | 12 | 8,535 | None |

### Findings

| Finding | State |
|---|---|
| `moved_collar_count` included stolen collars, and retired ones after a release. `finish-move` then cut off an active collar. | Fixed |
| An unacknowledged pen lost its grazing record if it ended in a fence that an undo had restored. | Fixed |
| A restarted ingress answered a second network's valid token with 401. | Fixed: 503 |
| A revoked webhook token worked for up to 0.5 s. | The manual now says "about a second", and the recorder waits 2 s. |
| A position after a late one has that one's `position_at`, up to 5 s too late. | Deliberate. The manual now states it, and the rule accepts exactly that. |
| A rise of stimuli counts if the collar returns to the same animal. | Deliberate. The manual had said otherwise. |

### Changes of the checker

Each of these accepts a history that a rule had refused. The first five follow statements that the manual already had.

| Rule | It now accepts |
|---|---|
| `check_track_losses` | The omission of a position whose reference the ranch had not accepted, or only in the 10 s before a kill: a fence, an area or a status. Also that of a first report of a session that names no version. `check_undecodable_positions` counts them. |
| `check_shown_returns` | A return that a rejoin or lost webhooks leave unproven |
| `check_proof_receipts` | The omission of a receipt that arrives after its collar changed herds |
| `check_proof_enforcements` | A move without a receipt under the version that reissued it |
| `check_foreign_webhooks` | 204 for a retired collar, which is an unknown device. It must still get no downlink through that network. |
| `check_extra_escape_events` | An escape that only a counter of protocol 3 reveals, because its one report got 403 |
| `check_shown_positions` | The time of the previous, late position |

The two rules that the previous check had relaxed both follow the manual, but accepted more than it permits:

- A replaced collar's reports counted at any time, even on another animal. They now count only until the replacement. That was too strict for `is_reported`,
  which depends on the collar alone.
- A late position could have any time between its first webhook and its first 204, without limit if it got none. It now needs the arrival of one of its webhooks.

Two guesses were wrong. A stolen member that had not left after 460 s seemed a bug, but its gateways had never been idle for a minute, so the run now waits.
Positions that were 2 s too early came from stalls of the recorder, so a report now has the time of its uplink.

### Changed tests

These are the changes from a51e839b to e1b43744. The simulator's checker has no change of logic. The radio model can now mute idle collars, which only the forecast uses.

| Change | As strict? |
|---|---|
| The model waits for the node to load a changed key. | No: it loses the uplink that precedes the load. The manual does not promise an instant change. |
| The model counts no untagged receipt as a contact, and lets a version that any restore has lost block an operation. | Looser. Both follow the manual. |
| The saved sequence 93005 is shorter, and has another seed of latencies. | Yes. That seed was chosen because it failed before the fix. |
| The test of unreplicated commits accepts `StoreTimeoutError`. | Yes. It is a `StoreUnavailableError`, and exposes nothing. |
| Before that range: the test of an escape from the previous release registers its collar before the upgrade. | Yes. No assertion changed, and real data has that collar. |

The lower bound's argument was only read. It holds for a scheduler that polls or aligns bursts. For an edit inside an open window it can be too high by up to the RX1 delay.

## Release 0.5.0: releases and records

A model that had written none of the product added 19 rules to `tests/promise_check`, each with a planted violation.

### Method

Beside the eight ranches of the earlier rules, the staff release, extend and undo random areas, ranches and herds of four ranches, whose farmers
fence herds again meanwhile. Two more ranches transfer collars to each other, and mark some as stolen. Every collar of protocol 3 gives cues and
pulses. A new fault kills three of the four nodes 22 to 250 ms after a release is sent.

| The manual promises | Rules |
|---|---|
| An answered release survives, and is applied without a repetition | `check_release_list`, `check_release_progress`, `check_released_collars` |
| A repetition returns the same release, and saves nothing twice | `check_release_repetitions`, `check_area_release_events` |
| Exactly the selected herds are released, and the undo leaves alone those that were fenced again | `check_release_selections`, `check_released_herds` |
| Totals of stimuli are the collar's own, and null if it has reported none | `check_stimulus_totals`, `check_final_stimuli`, `check_unreported_stimuli` |
| Each position was reported, and only a killed node loses any, for 10 s | `check_track_positions`, `check_track_losses` |
| A transfer hides the earlier track from both ranches | `check_transferred_tracks` |
| Grazing records follow the due fences | `check_grazing_records` |
| A stolen collar is listed, gets no fence, raises no event and keeps its track | `check_stolen_*`, `check_track_losses` |
| Lists and pushed views show reported positions and pulse limits | `check_shown_positions`, `check_shown_pulse_limits` |

These are **not covered**:

- Signed groups, because the mock has no multicast. Several networks, and ChirpStack.
- The delay of a view's telemetry, batteries, motionless animals, the welfare events, and stimuli by day or by herd.
- The erasure of stored blocks, which takes longer than a run. Grazing while a move is later undone. Restores and wrong clocks.
- Overlapping releases, and selection by an animal's position alone. No answer had `pending_ranch_ids`, so no run had a crash between a release's
  answer and its application. 37 attempts of the staff got 503 or no answer.

### Runs

Seed 4701 ended at the caller's timeout, and 4702 at an error of the new recorder. Neither has a history that can be checked.
The failures below are those of the final checker.

| Seed | Load | Faults | Reports | Operations | Releases of an area | Transfers | Checks, about | Repeated extension | Lost position | Other failures |
|---|---|---|---|---|---|---|---|---|---|---|
| 4703 | 100 s | 6 | 3,529 | 291 | 22 | 4 | 216,000 | 10 | 2 of 2,099 | |
| 4704 | 240 s | 13 | 5,641 | 607 | 50 | 16 | 345,000 | 21 | 13 of 2,642 | |
| 4705, after the fix, with `--faults release backend overlap machine` | 150 s | 9 | 4,246 | 340 | 26 | 7 | 277,000 | 0 | 28 of 2,018 | |
| 4706, after the fix | 170 s | 9 | 4,730 | 444 | 35 | 11 | 316,000 | 0 | 5 of 2,430 | 1 of NET4 |

**No run passed every rule.**

### Findings

| Finding | State |
|---|---|
| After the undo, a repeated extension got 409 `already_applied`, because the selection came before the look-up of its key. | Fixed |
| 9 lost positions were offsets from the former ranch's fence, after a transfer. One had only its low bits, from a collar without a fence whose area was unknown. | Open, with expected failures in `test_track_omits_relative_positions.py` |
| 3 were brief reports after lost ones. By the code, an unknown status digest leaves the offset without a fence. | Open, and not reproduced |
| 35 were up to 36 s older than the kill of a node. Its log shows that its writes had failed in an outage, and each is repeated only after 10 s. They were matched to that node by time. | Open, without a test. The manual permits it, and now says so clearly. The rule accepts only an outage that lasts until the kill. |
| Two fragments were queued for a collar, 1.4 s after a node's link to the network server returned. | An earlier known issue |

### Changes of the checker

These followed the first runs:

- An extension releases a herd again only if the *added* land touches it. The model had used the request's whole area, against the manual (4 failed checks).
- A DevEUI also selects the earlier collars of an animal without an ear tag (108 failed checks). That is deliberate, and was documented only for proofs.
  The manual now states it, and the rules accept exactly the replaced collars.
- `position_at` is the arrival of a webhook that is over 5 s late (2 failed checks). The manual stated that only for the last contact. The rule now accepts it.

## Release 0.3.0

The check of 0.2.0 compared only versions, and missed the defects of containment. This one judges by where each animal can go
and by what the farmer was told. A model that had written none of the product wrote a recorder and a checker, which are not
part of the project. The checker imports nothing from it. That model then also wrote the fixes that are marked below.

### Method

Three nodes, three database nodes and the ingress run with TLS on one machine of 8 cores, which two to four runs share. A ranch has
16 collars, two herds at first, and 9 paddocks with five shapes and a possible road and pond each. The ranches have protocol 1,
protocol 2 as released, groups with corrections, or mixtures. Animals follow their fence within 50 minutes, as far as their collars
permit, and some escape and return. Collars leave coverage for up to 100 minutes, reboot, rejoin, reset their counters, lose their
storage or have no valid time. In US915, half of the ranches send only 11-byte reports. In EU868, two ranches share one gateway at SF12.

The farmers move, redraw, schedule, cancel, replace plans, undo, pen, rejoin, regroup, split, merge, release, make transit moves and
record hazards. The radio loses 10% of the frames. Of the webhooks, 6% arrive up to 15 minutes late, 4% are repeated, and on two
thirds of the ranches 4% are repeated with a new timestamp. About every 30 s, a node, a database node or a machine is killed, paused,
partitioned or wiped, or the ingress or all nodes restart. Twice in a run, 3,000 connections flood the ingress while the nodes run for
a fifth of the time. Some runs restore a backup, with `--replace` or into an empty database. Each ranch has four notification
destinations, which refuse 10% of the messages, and one person loses their access.

| Promise | Check |
|---|---|
| P1 | Every saved change, its warnings and its edit are read back. |
| P2 | Versions rise, and each enforced fence was planned for the collar and is not early. |
| P3 | A shown version was acknowledged, is at least that of any successful webhook, and never falls. No flag for a fault of the collar lacks a cause. `silent` and `not_receiving` are not judged. |
| P4 | Each collar ends synced, and enforces the last fence of its plan. |
| P5 | No answer is 500, each 429 and 503 has `Retry-After`, and no change exists that was not reported as saved. |
| P6 | An operation has its stated effect on each collar's plan, and the change set lists each difference. In a `ready` herd, every collar has confirmed its due fence. It also enforces it, unless it may still switch or has an unreported storage loss. |
| P7 | At each of the backend's frames in EU868, the sub-band is within its allowance. |
| P8, walks | An operation warned of each unfenced walk, and of the highway on its way. After a missed move there is an event instead. A collar that can hand over does so from any joining fence that holds its animal. |
| P8, hazards | If a collar permits a recorded hazard, an operation warned of it, and every read of the herd names that hazard and that collar. |
| P8, escapes | Each accepted escape has an event, and has a second one only if the proof marks it as uncertain. |
| The manual | Positions, containments and counts match the latest reports. Each proof has the enforced fences and the escaped reports, and no escape that covers a return. Each escape reaches the ranch's signed webhook, and no later event reaches a revoked or unassigned destination. |

The recorder shares the reference collar, the simulated radio and network servers, the simulated clock and `LocalCluster` with the
project. After a restore, walks and hazards are not judged until the collar has a new fence. An Apprise destination is only required to name
each escaped animal. Runs in real time use unmodified nodes and a report interval of 12 s, and sent no group frame. The console,
transfers, replaced collars, wrong clocks and the WAL archive were not part of this check.

### Runs

| Source | Runs | Uplinks | Operations | Faults | Escapes | Checks | Failed checks |
|---|---|---|---|---|---|---|---|
| 839b3bf to 345a994, while defects were fixed | 53 | 1,212,640 | 26,487 | 659 | 30,704 | 28.8 M | See the findings |
| **a599a9c**, with a simulated clock | 9 | 270,034 | 5,869 | 130 | 7,279 | 6,544,523 | 355 |
| **a599a9c**, in real time | 3 | 23,018 | 585 | 29 | 225 | 460,362 | 15 |

The checker was frozen before the last 12 runs, of which 7 use ChirpStack and 3 have a restore. They hold 18,247 moves of a contained
animal, 41,273 uplinks with a limit of 11 bytes, and 9,337 group fragments. A 13th run ended early, because the recorder took a truncated
response for a whole one. No check of P1 to P6, of an operation's warnings or of notifications failed. In one run, all 176 collars with a fence were
first heard during a database outage, and were synced 56 s after it.

### Open

| Failed checks on a599a9c | Cause |
|---|---|
| **1 of P7** | Behind ChirpStack at SF12, a sub-band had 37.3 s of its 36 s, after an overload and the wipe of a node. The server's own frames took 9.6 s of that, and at least 2.9 s were not charged. The cause is not traced. |
| **1 escape without an event of its own** | A restore lost the return before it. A replay of the earlier escape had raised an event 80 s before, and the new escape was merged into that one. The animal was shown as escaped, and the proof has `is_uncertain`. |
| **1 read without a hazard mark** | In a failover, a collar's confirmed receipts were refused, and the 11-byte report of a stored move was saved. That ruled out a fence that was still open. An operation had warned of the road. The mark returned within 5 minutes. This is not fixed. |
| **1 proof with an escape that covers a return** | It lacks `is_uncertain`. The escaped report was repeated after the return. The cause is not traced. |
| 2 missing handovers | Released firmware accepts one predecessor, and only an open fence joined the new one. The operation had warned of an unfenced walk. |
| 364 reads with a returned animal shown as escaped | They concern 78 returns, for up to 29 minutes. The checker predates the rule that an escape ends only with a proven successor. Of those returns, 60 directly follow a longer loss or a rejoin, or come from a collar that had reset its counter. Four of the other 18 were traced, and each had a rejoin within the preceding hour. |

Earlier runs also showed these, once each. They were not fixed, and did not recur:

- After a counter reset and an escape, a contained animal counted as unfenced for 10 minutes.
- A late position was not shown, and a hazard mark was missing in two reads. Both probably coincided with a change of the ranch's owner.

### Findings

An asterisk marks a fix by the checker's author. Each of those has a test that fails without it.

| Finding | Fix |
|---|---|
| An 11-byte report has no handover state, so the previous version's state was saved for the new one. About 40 collars in a run lost the mark of a road in an open fence. | The state is unknown until it is announced, and the route counts as open.\* |
| A position in the active fence ruled out all but the oldest open fence, and a collar without a settled version had no route. | All fences that the collar has passed count as open.\* |
| An unfenced animal left its herd's count between a receipt and its contact. | The latest saved report counts.\* |
| Small reports repeated one failed checksum as new failures. The collar was flagged `key_mismatch`, and got no fence for 46 minutes. | A failure holds until a report shows the progress again.\* |
| An outdated position selected the wrong predecessor. | Only a position from after the latest confirmation does.\* |
| A new owner with an old record heard a small report, and saved the collar as protocol 1. | Only a report of protocol 1 erases the capabilities.\* |
| A new owner stored moves on a collar without valid time, and sent it no due notice. That caused unannounced walks, a false `wrong_clock` and a failure of P4. | The record has `has_valid_time`.\* |
| A restamped old report started an escape that absorbed the next real one. | An earlier version proves that a report is old. |
| P7 was exceeded by up to 4% in four runs. A crash lost the charges for the server's own frames, and a new owner's first counter read could hide an answer. | Those charges are reported at once, and that answer is charged. One excess remains. |

An earlier check, of 0c73c3c and 8207a20, had no radio, small reports, restores or notifications. It found 11 defects of handovers, hazard marks,
the order of escapes and restores, which were fixed before this one. Most new findings come from small reports, which it had left out.

### Changes of the checker

All were made before it was frozen. These checks contradicted the manual:

- A collar that missed a whole move out of coverage needs an event, not a warning.
- `may_still_switch` announces the removal that follows a dropped first move.
- A walk into a dropped move is listed under the due fence, and a warning still covers a scheduled move that is reissued.
- A hazard of the due fence is not announced again after a dropped move.
- A report that arrives after a later uplink need not be shown, and an exact repetition after a counter reset is a duplicate.
- A late escape whose return a fault has lost lasts until the next inside report.
- One undo reverts several releases in a row. An event with an outdated position was also matched to the wrong escape.

In these cases the checker was relaxed and the manual was changed to state the behaviour:

- A collar with small reports is treated as protocol 1, and has no handover, until it has announced its capabilities.
- Its animal counts as unfenced only once a position has arrived.
- A position that is relative to a fence which a restore has lost is not shown.
- A return is written with the next batch if a second node took the escape.

### Changed tests

These are the changes from fa19fd0 to a599a9c. The radio model and the scenarios did not change.

| Change | As strict? |
|---|---|
| P2 checks each activation, and only a correction may close an open fence. | Stricter |
| P8 requires a warning for unheard collars beside protocol 1, counts only the warnings of due moves, and requires a handover after an undo. | Stricter |
| The exemption after a removal needs an observed removal, and also accepts `may_still_switch`. | Stricter in the first respect, and looser in the second |
| The model checks firmware marks, proofs and readiness after a restore, uncertain escapes and the errors of background tasks. | Stricter |
| The model runs the node in its own process, in virtual time. | Its rules are the same, and it has more interleavings. It no longer covers the HTTP server or the worker processes. |
| The model waits for a batch of contacts before a prune, and before it rejects a herd's counts. It repeats a request that an urgent one has preempted. | Slightly looser. The manual permits both. |
| The downlink simulation no longer exempts frames that the server repeats. It stubs the first contact. | Stricter, but it does not test the wait for a first contact. |
| The takeover test and the fault probes use collars that have been heard. | No. They no longer require delivery to a new collar without the database, which the product has given up. The run above covers its convergence. |
| The admission test tolerates a longer first backlog, and three tests are new. | It follows the new policy. |
| Planted defects, a locked table and two expected versions follow the code. Two planted sequences are new. | Yes |
| The load generator repeats shed warm-up reports, and pending collars report again after the placement. | The measured load is the same, but its figures exclude first contacts. |
| It times a connection from its request's transmission. | Yes. A response after 5 s from the scheduled time still fails. |
| It repeats an edit for 600 s instead of 90 s. | Looser: an edit that takes longer than 90 s is now slow, and not failed. |
| The contacts of `long_plan` and `herd_reads` have a handover state. | Yes for full reports. They do not measure the costlier case of an unknown state. |

## Release 0.2.0

### Method

Three unmodified nodes run with default delivery settings on a replicated local cluster, in real time. 30 ranches have
12 reference collars each, about half with protocol 1, and some with no valid time. A collar reports every 8 s. Collars reboot
and, on a third of the ranches, lose their storage. Requests go to a random load balancer or node, also a partitioned one.

| Disturbance | Rate |
|---|---|
| Lost frames; queue items that miss their window | 8%; 10% |
| Webhooks duplicated; followed by an old one; by an old one with a new timestamp; delayed by up to 60 s | 10%; 10%; 5%; 6% |
| Another service pushes after an uplink; directly after the backend lists the queue | 6%; 20% |
| Writes with a first attempt that arrives up to 30 s after its repetition | 30% |

One farmer per ranch draws edits, three concurrent edits of one version, scheduled and transit moves, plans, cancellations,
pens, rejoining, regrouping, splits, merges, renames, undo, releases and their undo: about 1,900 saved changes a run. Each
run has 19 faults: kill, pause, partition and wipe of a node, the primary, a standby and the primary's machine; a kill of all
machines; and an old disk on the primary's machine, alone and in a cold start.

| Promise | Check |
|---|---|
| P1 | Every saved edit and change is read back. Every request is finally repeated with its key, and must return its change. |
| P2 | Enforced versions rise, a version has one fence, and that fence was planned for the collar and was not early. |
| P3 | A version in a read was acknowledged. No version is below one that an earlier read or 2xx webhook established. No flag or new version lacks a cause. A partitioned node answers no API request. |
| P4 | Within 300 s of the last operation, each collar is synced and enforces the last fence of its plan. |
| P5 | Five ranches have a queue limit of 6. Each 429 and 503 has `Retry-After`, no late attempt saves a refused request, and no change exists that was not reported as saved. |
| P6 | Herds, due fences, pending moves, change sets and readiness match a model written from `docs/reference/plans.md`. |
| P7 | Two ranches saturate one gateway at SF10 behind ChirpStack, which enforces nothing, with MAC-only downlinks after 3% of unanswered uplinks. At each queued downlink, its sub-band must be within 36 s. They are exempt from P4. |
| The manual | Every `herd_ready` event is notified. Another service's downlink is sent exactly once. |

The P7 load is sufficient: where the backend left enforcement to the network, it used 76 to 147 s.

The harness shares the reference collar, the webhook encoders, the queue API's server and `LocalCluster` with the project.
It does not cover the open fences of a handover, a full hour of airtime, power loss or real network servers. Two runs share
8 cores, so no timing here is a benchmark.

The manual was tried from a fresh clone, with users' mistakes: the README, the command line, the console in Chromium,
forecasts, notifications, roles, imports, proofs, backup and restore, and `cuesta deploy` in systemd containers.

### Runs

| Commit | The Things Stack + ChirpStack runs | Checks | Violations |
|---|---|---|---|
| First pass, d26ae2a to 8e86d65: six ranches, fewer faults and disturbances | 4 + 4 | 0.9 M | The repeated `PUT`; one false `storage_lost`; one harness error |
| ef88424 | 2 + 2 | 7.1 M | P4 for 3 collars: a false learned limit, and lost leases |
| 2ae4ca8 | 2 + 2 | Not totalled | P4 for at least 5 collars behind ChirpStack; a false `key_mismatch`; 12 repeated items |
| 7126fb0 | 2 + 2 | 6.1 M | P4 for 2 collars: lost leases. False `key_mismatch` in two runs; 10 repeated items; one harness error |
| cb76dd5 | 3 + 3 | 8.7 M | 1 lost item; 12 repeated, because the harness lacked the sent event that the repair needs |
| cb76dd5, with that event | 4 + 0 | 6.8 M | 4 lost and 1 repeated of 12,032 items; one harness error |
| 380869a | 2 + 2 | 6.6 M | 1 lost of 6,419 items on The Things Stack; one harness error |
| **ca48223, the final source** | 4 + 2 | 9.6 M | **None of P1 to P7**; convergence in 63 to 272 s. 0 lost and 2 repeated of 12,537 items on The Things Stack; one harness error |

### Open

- **On The Things Stack, another service's item is lost if it is pushed between a listing and its replacement, and the node
  dies before the repair.** Of six losses in nine runs before ca48223, three coincided with a kill and one is untraced. Two
  were probably overlapping repairs of one device, which a lock now orders within a node. The harness forces that race over
  1,000 times a run. An item can also still be sent twice; the last two cases are untraced.
- Behind The Things Stack, about a fifth of the gateways end a run with a learned limit, although none has one. Random
  misses and lost sent events look like a limit. Retesting lifts it under a backlog, so it costs minutes.
- Behind a ChirpStack that enforces no duty cycle, a restore without the former database delays all delivery by up to
  82 minutes, the emergency release included. That is the price of P7.

### Fixed

"Before" is the same targeted check on earlier code, where it was run. The last column is from 380869a unless it names a commit.

| Finding | Before | After |
|---|---|---|
| A delayed report from before a first activation caused a false `storage_lost`. | 4 of 16 cases | 0, in both dialects |
| A storage loss after an unreported early activation was never repaired. | `not_receiving` after 45 uplinks | All 12 cases are repaired. |
| A release waited for an import of 100,000 collars. | 18 s of 503 | 0.3 s, and the import completes |
| A paused 0.1.0 node delivered its cached fence after the migration. | Delivered | cb76dd5: the migration waits, and 0 of 163 edits are lost. |
| Two restores forgot spent airtime (P7). | 43.6 s | 30.3 s |
| That fix also charged gateways whose network enforces the duty cycle, so delivery stalled after a restore. | `utilization` 1, and no fragment for 140 s | The plans are stored. |
| MAC-only downlinks were not counted (P7). | Not reproduced: the earlier code passed too | No violation |
| An unanswered attempt could save a refused request. | | None in any fault run |
| A first fix for shared queues never replaced them, and so sent undone fences. | Found by reading | No superseded fence is enforced, and 8 of 8 racing items are sent. |
| A herd was `ready` after a restore, and a cancellation assigned the backup's fence. | `ready` | Not `ready`; 409 |
| Replayed uplinks with new timestamps moved the position. | | No change and no event |
| A new owner encoded a half-received transfer differently, and one failed checksum counted twice: a false `key_mismatch`. | 3 of 12 fault runs | None, and a wrong key is still flagged |
| A false limit of one downlink a minute lasted 13 minutes. | A fault run | It is retested; see Open. |
| Four or five crashes exhausted a gateway that had sent 3 s, because each owner held a full lease. The first fix still counted one SF12 claim twice. | 4 of 6 ChirpStack runs | None since cb76dd5 |
| Spreadsheet numbers and `#N/A` changed DevEUIs and ear tags. | `#N/A` replaced a tag | 8 of 8 files change nothing. |
| A transfer erased an ear tag; a key change invalidated proofs; a revoked owner's tokens stayed valid; a second destination of one name replaced the first; a name could be blank. | | All corrected |
| Nothing warned of collars without a handover, or of a road within its GPS tolerance. | Found by reading | `no_handover`, `hazard_nearby` |
| Restarting a host during an archive restore left all three waiting for a leader. | No recovery in 130 s | 2ae4ca8: serves after 14 s |
| `cuesta deploy restore` moved the data aside for a time before the first backup. | Exit status 0 | 2ae4ca8: refused |
| `cuesta deploy render` accepted misspelled settings. | Exit status 0 | ca48223: refused |

The first pass found and fixed these:

- After two restores into new databases, with a 120-move plan in between, a collar ignored an edit and the emergency release,
  whose versions were about 100 too low. A ranch now continues above reported versions.
- After that fix, a due notice activated a lost move of the same version, days early (P2). A notice now needs a valid stored receipt.
- Due notices displaced the missing fragment of the next move for 19 uplinks.
- A repeated `PUT` of a plan got 404 once its herd had been renamed or merged, in 25 of 538 repetitions.
- `cuesta forecast` needed a paddock's id, which no table prints.

### Wrong guesses and harness errors

- The first targeted check of `storage_lost` passed on the defective code. The delayed report must be the only one that
  carries the newest stored version.
- P2 and P6 seemed broken by one transit fence. It had an exclusion zone, and the harness compared only outer rings.
- Racing items first seemed lost, and then repeated. The harness's items lacked the correlation ids of the real server.
- Pushing after a listing is a feedback loop: each open repair lists the queue for each push. It left 300 and 1,775 items
  ahead of one collar's fragment, and that collar failed P4. No real service reacts to listings. The harness was left unchanged.
- On ca48223, a transit move got 422 `end_before_start`. Its destination's time had been reached, and the harness expected another code.
- A log line showed `pg_basebackup` as a synchronous standby. In one targeted run, no edit was saved before a real standby streamed.
- A cold start of 75 s was a stalled host disk.

### Changed tests

| Change | As strict? |
|---|---|
| `WrongClock` | Yes for every collar without the event. For one with it, it allows one version and one more per scheduled move. |
| The version reuse test calls `restore` | No. Version numbers can now repeat, and new tests require convergence instead. |
| `awaits_reissued_move`, and waiting until the API shows all collars synced | Yes. Both only delay the end of a run. |
| The model-based test has three seeds instead of four | Fewer cases. The fourth passed when run. |
| The model reads the ranch's time after a clock step | Yes. It bounds that time by every due move. |
| A restored collar's exemption ends by its `due_version` | At first no: it hid versions that were too low. A new invariant covers them. |
| The model's author of a reassigned due fence | It follows the product, in who may cancel a pen's end without a 409. The change set still lists the move. |
| The partition proxy's relay | Yes. No byte, close or reset passes, and no partitioned node answered in the fault runs. |

The first pass also compared the baseline's p99 in minutes, in process:

| Scenario | 0.1.0 | 0.2.0 |
|---|---|---|
| `storm`, one seed | 197.0 | 197.0 |
| `dawn` with 1,290 collars, mean of 7 seeds | 100.3 | 101.2 |
| `field` with 1,290 collars, mean of 7 seeds | 69.4 | 70.0 |
