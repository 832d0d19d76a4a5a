# Keys for animals and herds, and unknown time in proofs

## Problem

A proof selected periods by DevEUI, by ear tag or by a herd's name, and each release had patched one consequence. These
remained, and each was reproduced as a failing test first (`tests/plans/test_proof_identities.py`):

- An escaped animal's collar was replaced. The proof for the minutes until the new collar's first report had no incident,
  and counted a confirmation that arrived after its end.
- An animal without an ear tag lost its history with its collar.
- A renaming was a regrouping, and a herd that took the old name got the first herd's animals and escapes.

There were two causes. Identity was inferred at every read, from names, by three different rules (`IS_REUSE`,
`_has_same_ear_tag` and `find_periods`). And an incident needed a report, so an empty list meant both "contained" and "no
idea".

## Identity

`identify_animals` decides once, when a collar is registered, retagged, replaced or transferred. The key is on the collar's
row and on each period, and every reader compares keys. Herds had a `herd_key` already; the proof query had only added
`OR herd_id = $2` to it. A name now resolves to one key before any period is read.

| Option | Why not |
|---|---|
| A table `animals` | It would hold only the key. The periods have every name with its times, and are never pruned. |
| A sequence instead of a UUID | A restore would issue a number twice, for different animals. |
| The key follows a transfer | The former ranch can then register that ear tag again, and one key is active in two ranches. |
| Every other ear tag is another animal | A typing error would divide the history for ever, so `is_same_animal` lets the farmer say so. |
| `dev_eui` means only the device | It is the only name that an untagged animal has, so its proof includes that animal's earlier collars. |

Records that belong to an animal, such as welfare counts and tracks, should be stored by collar and attributed through
`periods.animal_key`, as incidents are. A late report then goes to the animal that wore the collar at its time.

### The migration

It links periods of one collar that a regrouping divided, equal ear tags in one ranch, and replacements for which
`replaced_by` or a change record names exactly one successor. It does not link an ear tag that was on two collars at once,
two replacements of the same instant, or a first ear tag: 0.4.2 stated that such a tag does not show who wore the collar
before. It folds only ASCII case, and a proof by ear tag takes all keys whose last tag matches, so a split loses nothing.
The keys are digests, so a restored backup gets those of its database.

For 100,000 collars with 200,000 periods it takes 7 s (wall time, on a loaded machine). My first version took 398 s: the
lookups in `incidents` were planned as scans of an empty table, which the same statement was filling. The same trial showed
that the fifth batch of 10,000 tagged collars timed out after 15 s in the existing check of ear tags, on a plan from stale
statistics. With one index lookup per tag, each of ten batches takes 0.8 to 1.2 s.

## Unknown time

| Option | Result |
|---|---|
| Carry the escape over to the new collar | Rejected. Someone has just held the animal, so "escaped" is as much a guess as "contained". |
| Derive the first report's time when reading | Impossible: a contained animal's first report leaves no record. |
| An open incident at each fitting, closed by the first report | Every contact write would have to look for one. |
| **Record the gap between two reports if the collar changed its animal in it** | Chosen. |

The last option is a silence with a threshold of zero. `contacts.unknown_until` marks the change, so the contact write needs
no further lookup. Clipping that one row to each animal gives both the old animal's last minutes and the new one's first.
It costs one row for each fitting. An incident that a change of collar interrupts has `is_truncated`. Time without any
collar belongs to the subject and not to a collar, so it is a list of its own.

The first version ended the gap at any report. A reused collar's first reports can be too small for a containment, so those
now advance `unknown_until`, and the proof joins the adjacent rows.

Between two reports of one collar on one animal, up to 30 minutes still count as covered.

## Records in the future

If a clock was ahead until a restart, nothing shows which time was right, and proofs omitted the escapes until their dates
had passed. No time is corrected now either. An escape whose report arrived before its own date starts at that arrival, as
uncertain, for good. While a collar's last report is in the future, the proof is unknown from the earliest time at which
that report can have arrived, and the future escapes start there. Once the wrong dates have passed, reports that arrived
during the lead look ordinary; that remains a known issue. Writing the test also found that a return with a future date gave
`ended_as` without `ended_at`.

## Searches of the model-based test

The model now has its own keys. It requires them to pair one to one with the API's, an incident for each instant before a
collar's first report of its animal's containment, and `periods_without_collar` exactly when the subject has no collar. With
`--frequent-regroupings` it replaces the collars of escaped and untagged animals, and gives a renamed or merged herd's id to
a new herd. The searches from seed 60300000 on also correct ear tags.

Each search is `python -m tests.model run` with 3 processes, or 2 in the first, on a shared machine.

| First seed | Sequences | Option | Operations | Failures |
|---|---|---|---|---|
| 60000000 | 6 | `--frequent-regroupings` | 277 | 0 |
| 60100000 | 200 | `--frequent-regroupings` | 8,805 | 0 |
| 60200000 | 400 | | 21,604 | 1 |
| 60300000 | 300 | `--frequent-regroupings` | 13,580 | 3 |
| 60400000 | About 140, then stopped | `--frequent-regroupings` | Not counted | 20 |
| 60500000 | 180 | `--frequent-regroupings` | 8,086 | 2 |
| 60600000 | 75 | `--frequent-restores` | 3,233 | 1 |

That is 55,585 operations, on changing code, against a target of 200,000 without a failure. At 10 to 20 operations a second,
the target needs three to six hours with three processes. The searches from 60400000 on include collars of protocol 3.

| Seeds | Cause | Outcome |
|---|---|---|
| 60200371 | A reissue was committed between the model's reads of the herds and of the collars. Each answer was right. | The check is unchanged, so this false alarm can recur. |
| 60300016 | **A bug:** a collar was refitted while its first contact was unwritten, so no row took the mark. I had seen this race and judged it too rare. | Fixed and saved. |
| 60300120, 60300179 | The same symptom, just after another ear tag. | Both pass with that fix. |
| 17 from 60400007 on | The model did not know that an escape count shows an escape between two reports. | The model was corrected. I replayed one. |
| 60400031, 60400046, 60400058 | The model expected a proof for a former id that only an empty herd had. | The model now accepts the 404. |
| 60500013 | The model expected an event for a report of protocol 3 under a mistyped key. | The model was corrected. Saved. |
| 60500172 | The model did not know that an escape count proves a return. | It passes with the corrected model. |
| 60600045 | After a restore, an undo removed the fence that follows a pen, and so replaced a lost stored move. | [Fixed later](model-based-test.md#the-sequences-that-were-left-open), and saved. |

The saved sequence 55000232 failed once during this work; [that account](bugs/report-placed-before-its-predecessor.md) also has
seed 58000270.
