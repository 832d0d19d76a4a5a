# An independent check of the promises

## Problem

The simulator and its checker grew with the backend, so they can share its mistakes. Models that wrote none of the product
therefore checked P1 to P7 and the manual for release 0.2.0, and P1 to P8 for release 0.3.0, with harnesses that are not part of the project.

## Release 0.3.0

The check of 0.2.0 compared only versions, and missed the defects of containment. This one judges by where each animal can go
and by what the farmer was told. Again a model that wrote none of the product did it, with a recorder and a checker that are not
part of the project. The checker imports nothing from the project.

### Method

Three nodes, three database nodes and the ingress run with TLS on one machine of 8 cores, which two runs share. Each of 12 ranches
has two herds, 14 collars and a grid of 8 paddocks, with three redrawn shapes and a possible road in each. The ranches have
protocol 1, protocol 2 as released, groups with corrections, or mixtures. Animals follow their fence after 1 to 50 minutes, as far
as their collars permit, and some escape and return. Collars leave coverage for up to 83 minutes, rejoin, reset their counters or have no valid time.

The farmers move, redraw, schedule, cancel, replace plans, undo, pen, rejoin, regroup, release and record roads. Of the uplinks, 6% are lost,
6% arrive up to 15 minutes late, 4% are repeated, and 4% are repeated with a new timestamp. Of the downlinks, 8% are lost. About every 25 s,
a node, a database node or a machine is killed, paused, partitioned or wiped. Once in each run, 2,700 connections flood the
ingress for 10 s, and all nodes are paused for 4 s of those.

Most runs give the nodes a simulated clock, so that a ranch lives through about 20 hours. Four runs use unmodified nodes in real time, with 30 ranches.

| Promise | Check |
|---|---|
| P1 | Every saved change, its warnings and its edit are read back. |
| P2 | Versions rise, and each enforced fence was planned for the collar and is not early. |
| P3 | A confirmed version was acknowledged, is at least that of any successful webhook, and never falls. No flag lacks a cause. |
| P4 | Each collar ends synced, and enforces the last fence of its plan. |
| P5 | No answer is 500, each 429 and 503 has `Retry-After`, and no change exists that was not reported as saved. |
| P6 | An operation has its stated effect on each collar's plan, an undo restores the plan, and the change set lists each difference. In a `ready` herd, every collar really enforces its due fence, or the herd counts a collar that may still switch. |
| P7 | Behind ChirpStack, each sub-band stays within its allowance. |
| P8, walks | An operation warned of each unfenced walk, or of a move that the collar missed before it. Otherwise there is an `animal_unfenced` event. A collar that can hand over does so from any joining fence that holds its animal. |
| P8, hazards | If a collar permits a recorded road, an operation warned of it, and every read of the herd names that road and that collar. |
| P8, escapes | Each accepted escape has one event. |
| The manual | Positions, containments and the herds' four counts match the latest reports. Each proof has the fence that was really enforced and every escaped report, and no escape that covers a return. |

The recorder shares the reference collar, the queue servers, the simulated clock and `LocalCluster` with the project. It has no radio
model, no small reports and no restores. In some runs two ranches use SF12, and their gateways reached 95% of the allowance. No group frame
was sent in real time. The console, notifications and backups were not part of this check.

### Findings

| Finding | Fix |
|---|---|
| A collar with released firmware activated a dropped move. The handover into its replacement then named the fence of another stored move, which had never been active, so the animal was unfenced. | Fences that were active are preferred to those that only have a receipt. |
| A collar stored a dropped move whose fence joined the due one. It did not get the step that it had missed, and its animal was unfenced without a warning. | A stored move that the due one replaces is no origin. |
| The same happened after any cancellation or change of the plan, because a replaced or restated version ended the search for the route. | The search skips replaced versions, and starts at the move that was restated. |
| Between a receipt and its contact, a straggler's hazard mark vanished. After a crash, that lasts until the next report. | The whole route counts as open until the contact is saved. |
| The search used the position of the previous report, so an animal that had just left the due fence got no route. | A report is observed before it is answered. |
| After a takeover, collars with protocol 2 got no handover. A node that had heard only short reports erased their stored capabilities. Only a run in real time showed it. | A short report keeps them, and the node adopts them from the record. |
| If the end of a handover was not reported, the backend took the wrong fence for the open one, and the hazard mark vanished. | Every fence that the position does not rule out counts as open. |
| Two escapes were one if the return between them arrived late: 11 of 161 collars had too few events in one run. | Escaped reports are stored whole, and a late return splits the escape. |
| An escape stayed open if the return coincided with a counter reset. | A challenge shows that the report is live. |
| After a restore into an empty database, a duplicate with a new timestamp made a herd `ready`. | The same challenge, or 9 minutes of reports. |
| A wiped node of an encrypted local cluster never restarted, because its certificates were gone. | They are written before each start. |

For the restore, three rules were considered. Two reports in a row are not enough, because two duplicates pass. Nine minutes of reports
alone would delay every herd. A challenge that competes with fences would cost 60,000 downlinks just when farmers need them. The challenge therefore
uses only idle airtime, and the 9 minutes bound the wait.

### Runs

| Source | Runs | Uplinks | Operations | Faults | Escapes | Checks | Failed checks |
|---|---|---|---|---|---|---|---|
| 0c73c3c, in real time | 2 | 35,547 | 482 | 40 | 387 | 125,553 | 26 |
| 8207a20 before its last rebase, with a simulated clock | 6 | 266,896 | 3,959 | 59 | 5,850 | 1,034,255 | 3 |

Half of the runs use each dialect. The last six hold 1,563 hours of a ranch, 16,598 moves of a contained animal and 8,695 received group fragments.
No check of P1 to P3 or P5 to P7 failed in any run, except two for the flag `not_receiving`, whose collars had lost downlinks.

| Failed checks in the table | Judgement |
|---|---|
| 22 herd counts | The cases that were traced counted an animal as held by its previous fence after its handover had ended. In real time the saved report was up to 27 s behind, and then caught up. Nodes may defer such reports under load, but that cause was not confirmed. |
| 5 of P4 | All are in one ranch with a queue limit of 8. The collar that was examined had never been assigned a fence, so the check was wrong. |
| 1 handover | The collar skipped a move, and so came from a joining fence. The operation had warned of an unfenced walk. |
| 1 escape without an event of its own | It is the first item below. |

Nine of the ten scripts that reproduce the defects of 0.2.0 report no violation on 0c73c3c. One of them now needs the fleet key for its restore. The tenth
imports modules that no longer exist. All 45 other instances of those kinds of defect passed.

### Open

- Two escapes counted as one if the first one's webhook was late, and a takeover lost the return between them: twice in about 40 runs.
  [The contact now holds that return](escapes-and-proofs.md#returns-before-a-late-escape), and [one that a crash loses](escapes-and-proofs.md#one-log) separates them too.
- Two escapes counted as one if a return lasted only for the first reports after a counter reset, before any challenge was answered.
  The backend cannot decide that case, so it now raises a second event and marks the first escape as uncertain.
- If the network server's clock steps back and a collar rejoins, its uplinks look old until the restart is detected. An escape in that time
  was backdated and counted as returned, so the animal was shown as contained. The model-based test found it with seed 392031.
  Such an escape is now dated at its arrival. The cost is that an old escape from a forgotten session shows until the next inside report.
- A collar that lost its storage after two unreported moves never got a fence (seed 411024). The backend kept sending the first
  move as a missed step, whose version the collar ignores. A collar with a proven loss now gets the due fence directly.
- One escape after a counter reset raised two events on 0c73c3c. It could not be reproduced, and its cause is unknown. Two possible
  causes were found by reading and removed: a delayed report from before the reset ended the escape, and two owners could write it without a lock.
- A late escape now ends at the first report after it. If the contact no longer holds that report, the proof marks the escape as uncertain.
- Three stragglers or collars that skipped a move got no handover although a fence that held them joined the new one. Each operation had warned of an unfenced walk.
  Those runs were not repeated. One cause was found by reading and fixed: a stored move that did not join the preceding fence named the first
  predecessor of its set, instead of the collar's latest fence that joins. One ranking of fences now serves stored and due moves.

### Wrong guesses and changes of the checker

- The first runs had almost no group frames, and ChirpStack's gateways stalled for hours. The recorder had let its timer server be collected.
- The first fix for late returns compared them only within a session, and a second patch hid one symptom of that. A late return in the live
  session now follows all earlier sessions.
- The checker first required a warning that names the very move. It now also accepts one for a move that the collar missed before it, or a `danger` that
  the collar may still switch. It also exempts the second and fourth open items, and a straggler's stored move that had a warning.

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
