# Checking P8

## Problem

Release 0.2.0 passed 234,150 operations of the model-based test and every fault run, and still left herds unfenced without a
warning. Its checker knew versions, not animals. In the model-based test, an animal stood at the centre of whatever its collar
enforced, so it could never be outside a fence.

## Choices

- **Judge what happens, not what could.** One option was a second assessment of risk, to compare with the backend's. Two
  implementations of one specification share its gaps. Instead animals walk, reference collars enforce, and a rule fires only when
  an animal is really unfenced or really on a road. The rules in `checker/containment` serve both histories and the model-based test.
- **A warning belongs to a collar and a move, and expires.** Nearly every random herd gets an `unfenced_walk` within a few
  operations, so a rule that accepted any earlier warning would accept everything.
- **Warning of everything must fail too.** The model-based test refuses such a warning for a move between adjoining paddocks
  if the collar is known to have a handover, and a missing handover is a violation even where the collar missed a move.
- **Animals look for roads.** In a simulation of 8 animals and 60 operations with all warnings removed, no grazing animal reached a
  road, although two did in one full `operations` run. In the model-based test each contained animal walks towards each recorded
  road until its collar turns it back.
- **Order by simulated time.** A collar can enforce an edit before its farmer has the response, if the request had to be repeated.
- **Escapes have a lower and an upper bound.** Two escaped reports are one escape unless a return between them had already
  arrived, because the backend cannot know more than that.
- **A trace, not only minimization.** A sequence takes about 15 s, so a minute of minimization left over 50 steps. A failure now prints
  the plans, warnings and states of the collar concerned, which explained each later one without minimizing.
- **Groups run on the node's own timers.** The test serves them in whole seconds. Members report in their bursts, and decrypt the
  frames that the node pushes to the network server. A second owner is modelled by repeating earlier group and unicast fragments;
  real ones occur in `chaos`, when a paused node resumes.

## On release 0.2.0

An adapter translated that release's warnings and proofs, and replaced the group firmware by the reference one. Of 70 random sequences of
70 steps, 58 failed, 48 of them by an unannounced walk. That was with the check of `unfenced_count` off, which had ended each of the first
seven failures. A second search also ignored most unannounced walks. No sequence was written by hand.

| Steps after minimization | Defect |
|---|---|
| 5 | An edit makes a scheduled move start from a paddock that does not join. Nothing warns, and the herd is unfenced at that time. |
| 7 and 8 | A collar that missed a version gets no handover, although its fence joins the new one. |
| 7 | A road is recorded in a former fence, and an undo returns the herd to it without a warning. |
| 3 | An escape whose webhook arrives after the next uplink raises no event. |
| 4 | A proof omits the fence that the collar enforced. |
| Not counted | A herd does not say that its animals are unfenced. |

One further sequence put an animal on a road within the tolerance of a handover, but passed when it was replayed.

## On the new backend

| Finding | Found by |
|---|---|
| A road recorded in a fence that a collar still held, but that was no longer due, had no warning | Random sequences, and `operations` |
| A transfer to another ranch unfenced an animal without a warning | Random sequences |
| Recording a road answered 500 if such a collar's herd had never had a fence | 3 of about 450 sequences |
| An animal last seen inside its new fence got no warning of the road on its way | Random sequences |
| A road on the way to a dropped move had no warning | Random sequences |
| A collar that adopted its new herd's pending moves, or stored one after a restore, lost its handover | Random sequences |
| Of two drawings of one paddock, the backend took the wrong one to be open, and did not mark the herd | Random sequences |
| After 11-byte reports, a handover named a fence that a stored move had replaced. Predicting the active version fixed that case, but not a fragment in flight. The backend now waits for a report that has it | Random sequences |
| A collar that lost its storage while it awaited a due move still counted for `stored_until` | Random sequences |
| A herd lost the mark of a road in an open fence after a move to its active fence, or after a prune | Random sequences |
| A plan that arrived after its first move had become due took the collar back to the former fence, with no handover | Random sequences with groups |
| Cancelling an urgent edit removed the handover at the end of a pen, because the cancellation was urgent too | Random sequences |
| After a restore that lost a collar's capabilities, its moves were stored with no handover | Random sequences |
| A straggler's open fence was forgotten once its version had been withdrawn | Random sequences |
| With groups, one forged report made the backend issue a new version | `chaos` with groups and forged reports |
| A scheduled move to a larger fence without a handover unfenced an animal that was still in the paddock before | A written sequence |
| A protocol 1 collar that was never heard had no warning for its pending moves | A written sequence |

## Planted defects

The tests remove all warnings, all handovers, all escapes and the counts of animals from a running node, one at a time, and the checker
reports each. Two more were tried once against `tests/model/test_groups.py`. Naming every member in each group frame gave a collar
a version that was not its own. Keeping a group after a transfer sent a frame under the revoked key.

## Wrong guesses

| The checker assumed | In fact |
|---|---|
| A redraw always ends the warning of the first drawing's road | That holds only for a fence which the animal has not entered |
| A walk is unannounced unless its own move had the warning | A collar that misses an announced walk makes it one move later. This was all 4,964 s of one `operations` run |
| A pen's end is a move of its own | It is announced so, but then counts as the herd's earlier move, and the hazard's warning was lost |
| A report of no fence ends an escape | Not after a storage loss |
| Only genuine reports change the shown containment | Containment has no tag, so a forged report can |
| A group frame's counter is never pushed twice | A node whose clock is two hours behind pushes frames for the past, which no gateway sends |
| One run of escaped reports has one event | A new ear tag is a new animal, and a prune deletes the digest by which a replay is recognized |
| A duplicate with its old timestamp cannot make a collar ready after a restore | True, but a restore records the wall clock, and simulated timestamps are later. The check failed now and then, and was removed until the database ran on simulated time |
| A handover keeps all or none of the earlier fences open | A correction leaves one. With group firmware, `operations` had 4 false violations of P2 |
| A retired collar keeps its fence | A release now removes it |
| A collar always has a handover into a fence that joins its own | Not if one body takes it through a planned removal first |

## Before the first contact is saved

A node saves a collar's first contact up to about a second after its uplink. Until then the assessment assumed that the collar held
nothing, although the answer to that uplink can have given it a fence. A road that was recorded in that fence within this time got no warning.

A hazard that is being recorded is now compared with every fence that a collar can have received, whether or not it was heard.
Doing the same for a herd's marks was tried and dropped, because collars that were never switched on kept the herd marked after a redraw.
A receipt now counts as having been heard. Marks, `may_still_switch`, `keeps_fence`
and walks from fences before the previous one still need a contact or a receipt, or every ranch would get them before its collars are fitted.
Saving the first contact before answering it has since [replaced this](fence-graphs.md#the-first-contact).

## Runs on 4c43430

Eight machines of 8 cores each ran 480 sequences of 100 steps. Two were stopped before they had finished, so 195,858 operations were
counted. Seven sequences failed: one by the unsaved first contact, four because the model did not know that a release reaches retired collars,
one by the planned removal above, and one because the test read `stored_until` before a batch of contacts was saved.

`operations` had no violation and no unannounced unfenced time on four seeds, one of them with 70% group firmware. `chaos` had no
violation with or without groups, and `redraw` no unfenced time, each on its packaged seed.

## Runs on b90d18b and c0c9189

On b90d18b, 8 of 4,320 sequences failed in 235,830 operations. [Two were defects that are now fixed](promise-check.md). On c0c9189,
with other seeds, 11 of 4,896 failed in 266,823 operations. The causes below were read from the traces, because some
failures passed when replayed. They have since been fixed, and [replays are now exact](model-test-replay.md). Seeds 394109 and 613001
turned out to involve no restore.

| Seeds | Failure | Apparent cause |
|---|---|---|
| 399061, 586126, 594123, 614070, 615081 | An unfenced walk meets a road, and that move had no warning of it | A pending move's route is assessed from the plan's previous fence, but a collar that missed a change starts from another |
| 388015, 592079 | An enforced fence holds a road without a warning | The collar made a move that had been cancelled, or that it stored before a transfer |
| 402114, 597027 | A move has no handover | A mistyped key makes the backend forget the capabilities, and reports of 11 bytes do not restate them in time |
| 394109, 406122, 611106, 613001 | A collar enforces a fence that the backend or a proof lacks | A restore lost that version, which the collar kept or got again from a replayed downlink |
| 601101 | A late escape has no event | Two late escapes count as one after a restore, a rejoin and a step of the network's clock |
| 388094, 611038 | An escape stays shown, or a herd is not marked | Not found. Both pass when replayed |

The eleventh, seed 604126, is fixed. A member with reports of 11 bytes acknowledged a group frame in every cycle, which left no room for
its receipt. Unicast skips an uplink for that reason, but its backoff of one second had ended before the group's window. Group frames now
compare the backoff with the time of the latest uplink, as unicast does.

On b90d18b, `chaos` had no violation with or without groups. `operations` had no unannounced unfenced time on five seeds, and `redraw`
no unfenced time on three.

## Changes of the checks

A review found the first three looser than they needed to be. Each of them now has a test with a planted defect.

| Check | Before | Now | Effect |
|---|---|---|---|
| P2, moves that become due together | Any saved fence of the ranch could be open | The history has each activation, and the exception is gone | Stricter |
| P2, corrections | Any handover could keep just one earlier fence | Only one that follows a correction can | Stricter |
| P8, a move that is saved before the first contact | No warning was required | It is required if the ranch has a known protocol 1 collar. In the model it is also required once the collar has had a downlink, and its herd must mark the move after the contact | Stricter |
| Proofs after a restore | They could omit any enforced fence | They list it, or have an `unknown_fence` incident at that time | Stricter |
| Two events for one escape after a rejoin and a clock step | They were excused | The proof must have an uncertain escape for each further event | Stricter |
| Readiness after a restore | It was not checked | An uplink that was both sent and stamped before the restore makes no collar ready | Stricter |
| Background tasks | Their exceptions were only logged | They fail the sequence | Stricter |
| The moves by which a walk is judged | All moves to that fence counted | Only those that are due count. A later move neither announces the walk nor demands its warning | Both |
| A removal that ends a handover | It was inferred from the plan, and needed `fence_removed` | The collar must have made it, and `may_still_switch` can announce it too | Both |
| An undo back to an urgent edit | The model expected no handover | It expects one, as the manual says, so an unheard collar is excused as for any such move | Both |
| A replayed downlink that gives a collar a version which a restore has lost | The backend had to know of it without an uplink | The collar counts as restored again, until it converges | Looser |
| 503 `outcome_unknown` beside a concurrent urgent operation | It failed the sequence | The request is repeated once with its key, and that response is checked in full | Looser |
| A herd's animal counts | They had to be right at once | After a mismatch they are read again 1.2 s later, as readiness is, because contacts are saved in batches | Looser |
| Events | They were read when a check needed them | They are also read before a prune, which had deleted one unseen | Neither |
| A transfer whose renamed ear tag is also in use | The test crashed | It expects `ear_tag_in_use` | Neither |

## Searches in virtual time

About 1.7 million operations on successive commits found these defects, which are fixed. Each occurred in at most four of 32,000 sequences, so
one search of 200,000 operations without a failure does not show that none is left.

| Seed | Defect |
|---|---|
| 3354017 | A report of 11 bytes kept the previous version's handover state, so a herd lost the mark of a road |
| 4376035 | After a restore, a move that replaced a lost stored move had no handover |
| 4382003, 5440040 | One escape had two events, after a replay of an earlier session and after a restore |
| 5361004 | A regrouping deleted a cohort between two statements, and a batch of contacts failed |
| 5442015, 7442024 | A collar whose reports of 11 bytes had not stated its capabilities stored a move without a handover |
| 7385051 | A group frame arrived 3 s after the collar had activated its next move, and unfenced it |
| 7464057 | A redraw did not warn of a road that stayed open for an animal on the boundary |
| 7365038 | A collar that had made a cancelled move got no handover from its open transit fence |
| 6375053 | One long escape had two events after prunes and replays |

## Open failures

[Later searches](model-based-test.md#searches-for-release-050) had 200,000 operations without a failure, but none here did. On ada267ea, 2 of 3,816 sequences failed in 208,476 operations. One of them read
a herd's counts too early. On 1f856981, 2 of 4,224 failed in 231,561 operations. On its commit,
`python -m tests.model run --first-seed SEED --sequence-count 1` repeats each.

On a599a9cb, 12 of 4,176 sequences failed in 227,291 operations.

| Seed | Commit | Failure | Apparent cause |
|---|---|---|---|
| 12061031, 12062005, 12082029, 12082031, 12090000, 12105032, 12123028, 12133023, 12135031 | a599a9cb | An animal outside a new fence is shown as escaped instead of not entered | An escape now ends only at a proven return, and a `not_entered` report never enters the log to prove one |
| 12124002 | a599a9cb | A move into a joining fence has no handover | A collar that missed a step gets that step without a handover from its transit fence |
| 12096028 | a599a9cb | An animal is contained on a road without a warning | Not traced |
| 9063032 | ada267ea | Undoing two releases does not restore a pen | The second undo restores a herd move that ends the pen, although the collar joined that herd later |
| 10060038 | 1f856981 | A collar that has reported an escape shows no containment | It passes since returns must be proven |

Seeds 10443000 and 12105007 are fixed. No saved report had ended an announced walk, so the next walk counted as the same and had no event.
Each new version is now checked again.

## Scenarios

| Scenario | Seeds | Result |
|---|---|---|
| `redraw` | 1221 to 1225 | No unfenced time and no violation |
| The same with 15% loss in bursts of 3, and the busiest node killed for 60 s | 1221 to 1225 | No unfenced time and no violation |
| `operations`, half of the runs with 70% group firmware | 1211 to 1215, 1221 to 1225 | No unannounced unfenced time and no violation |
| `chaos` | 1212, 1222 | No violation |
| `chaos` with groups | 1211, 1221 | No violation |

`season` ran with seeds 1201 to 1206, two runs at a time on 8 cores. All these runs precede 7eb58f24 and the later fixes.

| | p99, s | Downlinks per confirmation |
|---|---|---|
| Release 0.2.0 | 1,187, 1,399, 1,576, 1,419, 1,215, 1,171 | 1.059, 1.060, 1.067, 1.059, 1.054, 1.059 |
| Now | 1,184, 1,372, 1,572, 1,412, 1,213, 1,177 | 1.061, 1.049, 1.059, 1.063, 1.057, 1.058 |
