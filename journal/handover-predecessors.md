# Handovers that follow the collar

## Problem

In release 0.2.0, a version named one predecessor: the fence before it in the plans of most of its collars. A collar that did not
have that fence got no handover, and enforced nothing until its animal happened to enter. The brief's own second failure does this:
move from A to B, redraw B as B′, and every collar that missed B is unfenced. So did a cancelled move that activated offline, a missed
scheduled move, and an edit for collars from two paddocks. A collar that did have B kept it open, with the road that the redraw removed.

The backend cannot know a collar's fence when it saves an edit. A fragment in flight, or a stored move, can still change it.

## Where the predecessor is chosen

| Option | Verdict |
|---|---|
| Issue a new version for a collar once its report shows which fence it has | The design's first choice. Not built. Each such collar needs a transaction under the ranch's lock between its uplink and its downlink, so delivery would stop while the database fails over. It also splits the cohort, copies every pending version, and leaves the herd without a common body for group frames. |
| Let the reconciler test the geometry, and verify receipts against every fence that the collar ever had | Not built. Nothing durable would say what was sent, and polygons would be built in the webhook process. |
| Save with each version every joining fence that its collars can hold, and send each collar the part that it needs | Chosen. |

A version's set never changes. New firmware gets all of it. Released firmware gets one member or none, which extends the release's
two forms, with and without the handover. Each form follows from the saved row, so any node verifies any receipt, and the receipt
records its form. This departs from "a body changes only under a new version" in one way: a released collar that has *refused* or not
completed one form can be sent another form of the same version. It accepts at most one.

The race with a fragment in flight needed no waiting rule. A move list can imply its predecessor as "the active fence", which costs no
bits and is covered only by the checksum. That is a compare-and-set: if the active fence has changed, the body fails, the collar keeps
its fences, and the next attempt names the right one. With two fragments even that is rare, because a collar that holds the first
ignores all older versions, and the checksum is in the last.

A scheduled move from B to C cannot hand over from A at all. For a collar that missed B, the reconciler delivers the superseded B first.
It does not do that for an edit that applies at once, because the farmer may have replaced B for a reason; that edit warns instead.

## The size of a set

Bodies of 1,000 random fences of 32 corners at 40° of latitude, in bytes, with the checksum. Two group fragments hold about 86.

| Area | No handover, mean | Set of 2, mean | Set of 2, maximum | Above 86 | Set of 4, mean |
|---|---|---|---|---|---|
| 2 ha | 65.2 | 69.8 | 73 | 0 | 73.8 |
| 20 ha | 78.0 | 82.6 | 86 | 0 | 86.6 |
| 30 ha | 80.3 | 84.9 | 88 | 5% | 88.9 |
| 60 ha | 84.1 | 88.8 | 92 | 99% | 92.8 |

Whole fingerprints would add 4 bytes to a set of two, as the last column does, and put 54% of the 20 ha fences above the limit.
References of 8 bits would save 2 bytes, but one in 128 collars with an unrelated fence would then be held in it. With 16 bits that is one
in 32,768, and its herd counts the animal as still in the previous paddock. Naming versions instead of fences was rejected because one fence
has many versions after reissues.

## What a correction closes

| Rule | Result |
|---|---|
| At activation, drop the active fence if its handover is still open | Rejected on paper. The animal can stand in it, before its third fix, and it can be a straggler's only route. |
| At a fix inside a predecessor, close the open fences that are newer than it | Built. The property test on a grid of nine paddocks failed: an older fence stayed open as an island, and a later move handed over from it although the animal could not reach it. |
| At a fix inside a predecessor, close all other open fences | Chosen. What remains is one fence that contains the animal and joins the new one. |

The fix must be 12 units clear of the land that closes, as for a back fence, but needs no run: a run would leave the road open for another minute.
The tolerance of a handover still applies afterwards. The correction's exclusion zones are armed at the same fix, because those of the closed fence end there.

## Saving the same fence without a handover

A collar changes nothing for a move to its active fence, which is what makes reissues harmless. Rotating the ring's first corner would make
released firmware treat it as another fence and close the open ones, but the fence would no longer equal its paddock or match the library.
The edit keeps the handover instead, and says so.

## Result

`redraw` ran at full size on real clusters, three runs at a time on machines of 8 cores. Faults were 15% loss in bursts of 3, and the
busiest node killed for 60 s during the redraws. Every run had `unfenced_animal_s` of 0 and no violation. Seeds 911 to 915:

| Firmware | Faults | p99, min | Downlinks per confirmation |
|---|---|---|---|
| Released | No | 62 to 74 | 1.18 to 1.24 |
| Released | Yes | 72 to 85 | 1.36 to 1.45 |
| Corrections and groups | No | 8.6 to 10.9 | 0.13 to 0.18 |
| Corrections and groups | Yes | 20 to 52 | 0.27 to 0.33 |

Seeds 901 to 905 ran before the backend formed groups, which shows the set by itself: 1.17 to 1.23 downlinks without faults, against
1.16 to 1.25 for released firmware. Those 20 runs had no unfenced time either.

`season`, on seeds 901 to 905:

| | p99, min | Downlinks per confirmation |
|---|---|---|
| Release 0.2.0 | 30.2, 19.1, 22.0, 24.0, 21.3 | 1.067, 1.055, 1.062, 1.047, 1.055 |
| With sets, and the downlink state machine | 31.0, 18.7, 22.1, 24.5, 21.8 | 1.058, 1.060, 1.062, 1.061, 1.057 |

The model-based test then showed a missed step that was sent without its handover after a restore. The release treated every unacknowledged
stored move as one that the restore might have lost, and replaced it with a plain fence body. Only an unknown version now counts as lost.
It also showed a merged collar that adopted its new herd's versions because the due one served it, although a later one did not. The next 16 are now checked too.
