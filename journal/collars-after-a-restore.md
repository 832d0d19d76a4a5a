# Collars were sent a backup's fence without a farmer's choice

Four finds of an independent tester, on real processes, with one cause: the backend took what the backup said of a collar for
its present state.

| Symptom | Why the collar was not protected |
|---|---|
| With a backup over 30 minutes old, a cancellation sent a herd back to the backup's paddock | Its restored contact made it `silent`, and silent collars were exempt |
| The same for collars whose first receipt came after the backup | Only a collar with a confirmed version was awaited |
| A flagged collar was moved when a move of a long plan became due | Only farmers' operations were checked, not the backend's own reissues |
| One 11-byte report made a herd `ready` although a lost move was stored | The report had only the active version, and the backup supplied the stored one |

The tests restored once, seconds after the backup, with whole reports.

## Design

Every collar of the backup is awaited until it has reported both versions since the restore. Each has its own time, because a node
can still write a contact from before the restore.

`protect_lost_versions` sees every issue of versions, by a farmer or by the backend. What to do with a reissue that cannot be
refused, because the backend makes it or because the collar may be dead, had three candidates:

| Option | Verdict |
|---|---|
| Warn, and send it | A gateway that is down for 30 minutes would bring the bug back for a whole herd, and the backend's reissues have nobody to warn. |
| Issue nothing for such a collar | Its schedule runs out after 4 to 32 moves. It would then be `ready` with a past fence, and its first report would have to start a reissue. |
| Issue it, and record in `collars.restored_version` that no farmer chose it | Chosen. Schedules keep their invariants, and the owner decides at the uplink that shows what the collar holds. |

The first draft withheld only the unchosen versions, and sent later chosen moves. That was wrong: a stored move makes the collar ignore
the lower due version for good. Nothing is now sent while the due version is withheld. The draft also took any version of the plan for
known. A receipt is now required, because another restored database can have used the same number.

Awaiting every collar at first made a herd of unused spares need attention for ever, which the model-based test found. A collar that has
never reported and has no due fence is still protected, but does not count against readiness.

A change of one pending move reissues the others. That was unannounced too, and now gets `restores_fences`.

## Cost

Two columns. After a restore, a herd without a fence is `waiting` until its collars report. A flagged collar with a wrong clock is not
repaired until a farmer chooses its fence.

## Tests

`tests/model/test_restores.py`, with a new invariant of the model on what the firmware holds, and in `tests/plans/test_maintenance.py`
the tests of the stored version and of a collar that never reports.
