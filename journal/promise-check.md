# An independent check of the promises

## Problem

The simulator and its checker grew with the backend, so they can share its mistakes. A model that wrote none of the code
therefore checked P1 to P7 and the manual for release 0.2.0, with a harness that is not part of the project.

## Method

Three unmodified nodes run with default delivery settings on a replicated local cluster, in real time. Six ranches have
12 reference collars each, about half with protocol 1, and some with no valid time. A collar reports every 8 s. 8% of frames
are lost; 10% of webhooks are duplicated and 10% are followed by an old one. Collars reboot and, in the later runs, lose
their storage. Requests go to a random load balancer or node, also a partitioned one.

One farmer per ranch draws edits, scheduled moves, plans, cancellations, pens, rejoining, regrouping, splits, merges,
renames, undo, releases and their undo. The 19 faults are kill, pause, partition and wipe of a node, the primary, a standby
and the primary's machine; a kill of all machines; and an old disk on the primary's machine, alone and in a cold start.

| Promise | Check |
|---|---|
| P1 | Every saved edit and change is read back. Every request is finally repeated with its key, and must return its change. |
| P2 | Enforced versions rise, a version has one fence, and that fence was planned for the collar and was not early. |
| P3 | A version in a read was acknowledged. No version is below one that an earlier read or 2xx webhook established. No flag lacks a cause. |
| P4 | After the faults, each collar is synced and enforces the last fence of its plan. |
| P5 | One ranch has a queue limit of 6. Each 429 and 503 has `Retry-After`, and no change exists that was not reported as saved. |
| P6 | Herds, due fences, pending moves, change sets and readiness match a model written from `docs/plans.md`. |
| P7 | Two ranches saturate one gateway at SF10 behind ChirpStack, which enforces nothing. Each sub-band must stay within 36 s. They are exempt from P4. |

The P7 load is sufficient: where the backend left enforcement to the network, it used 76 s.

The harness shares the reference collar, the webhook encoders, the queue API's server and `LocalCluster` with the project.
It does not cover concurrent farmers, transit moves, the open fences of a handover, MAC commands, a full hour of airtime,
power loss or systemd. The console, `cuesta deploy` and the pages about real network servers were only read.

## Findings

| Finding | Found by | Outcome |
|---|---|---|
| After two restores into new databases, with one 120-move plan in between, a collar ignored an edit and the emergency release, whose versions were about 100 too low. | A targeted run | Fixed: the ranch continues above reported versions. |
| After that fix, a due notice made two of six protocol 2 collars activate a lost move of the same version, days early (P2). | The same, with stored plans | Fixed: a notice needs a valid stored receipt. |
| A move activated while the next was half received. Due notices then displaced the missing fragment for 19 uplinks. | Reading that run's downlinks | Fixed |
| A repeated `PUT` of a plan got 404 once its herd had been renamed or merged. | The fault runs: 25 of 538 repetitions | Fixed |
| `cuesta forecast` needed a paddock's id, which no table prints. | The manual | Fixed |
| After a machine's pause, a collar whose first fence was a scheduled move was falsely flagged `storage_lost`, and its plan was reissued (P3). A delayed report from before that activation reproduces it. | The run on c6ab567 | Fixed after the last independent run: the report must be the latest that the node knows, and its uplink's timestamp must follow the confirmation. The time of the webhook's arrival was tried first, and a pause defeats it. |
| A release waits for an import into the same ranch. With 100,000 collars on an overloaded machine it took 18 s, and attempts got 503 meanwhile. All collars were released. | A targeted run | Fixed: the release [preempts](preemption.md) the import. |
| A 0.1.0 node that is paused through the migration then fails every ranch read and write, and loses no edit. It still reports ready, and delivers its cached fence if webhooks reach it. | A targeted run | Open; the upgrade stops those nodes. |

A cold start that took 75 s first looked like a defect. The host's disk had stalled: one `fsync` pass took over 20 s.

These caveats of the manual still describe a wrong result or a loss under default settings: MAC-only downlinks and restores
under P7; another service's item on The Things Stack between a listing and a replacement; an unanswered request that
succeeds after its repetition was refused; and a DevEUI that a spreadsheet has rounded.

## Changed tests

| Change | As strict? |
|---|---|
| `WrongClock` | Yes for every collar without the event. For one with it, it allows one version and one more per scheduled move. |
| The version reuse test calls `restore` | No. It issues one version per ranch, which the command's 4 s wait covers. Version numbers can now repeat, and new tests require convergence instead. |
| `awaits_reissued_move`, and waiting until the API shows all collars synced | Yes. Both only delay the end of a run, and P4 is checked as before. |
| The model-based test has three seeds instead of four | Fewer cases. The fourth passed when run. |

The released scenarios, their defaults and the collision, path loss and airtime models are unchanged. The checker replaces
P2's assignment rule with P6 only on ranches with `[operations]`. The baseline's p99 in minutes, in process:

| Scenario | 0.1.0 | 0.2.0 |
|---|---|---|
| `storm`, one seed | 197.0 | 197.0 |
| `dawn` with 1,290 collars, mean of 7 seeds | 100.3 | 101.2 |
| `field` with 1,290 collars, mean of 7 seeds | 69.4 | 70.0 |

## Runs

The 8-core machine had a load average of 12 to 42, so no timing here is a benchmark.

| Commit | Dialect | Faults | Checks | Violations |
|---|---|---|---|---|
| d26ae2a | ChirpStack | 8 | 136,829 | 12, all the repeated `PUT` |
| d26ae2a | The Things Stack | 12 | 152,896 | 13, the same |
| a847c0f | The Things Stack | 4, all old disks | 85,691 | 0 |
| 1bf4e4f | ChirpStack | 9 | 111,563 | 1, an error of the harness: it expected another code for a pen whose end had passed during an outage |
| c6ab567 | The Things Stack | 9 | 142,480 | 0 |
| c6ab567 | ChirpStack | The other 10 | 150,687 | 8 reads of the one false `storage_lost` |
| 8e86d65 | The Things Stack | 3 | 72,547 | 0 |
| 8e86d65 | ChirpStack | 4 | 69,951 | 0 |

The last two runs are short, and the false flag appeared in one of eight runs, so they do not show that it is gone.

`cuesta simulate` found no violation in `operations` (as packaged on d26ae2a; half its size behind ChirpStack on c6ab567)
or in `chaos` with mixed protocols (1,700 collars behind ChirpStack with `--replay`; 1,200 on c6ab567).
