# A second restore dropped a destination that its backup had

## Symptom

Seeds 1043 and 1088 of `python -m tests.restores` lost a destination in a restore with `--replace`. There the product was
right: the ranch had removed it, an earlier restore had brought it back as suspended, and the later backup had the removal.

The trace led a developer to the opposite order, which was a bug. A destination is removed before one backup, and added
again before the next. After a restore of the first and then of the second, it stayed removed, and nothing said so. A
changed address was likewise lost if the operator had finished the first restore.

## Cause

An unsuspended row of the replaced database always counted as the later one. A removed row is never suspended, and a
reinstated one is only as recent as its backup. A removal by `cuesta after-restore` was also missing from the access log.

## Fix

The database with the later entry in the access log wins, in both directions, and that removal is logged. If the backup
has removed what the operator has reinstated, the destination is suspended, so that the operator decides again.

## Cost

None.

## Tests

Three tests in `tests/storage/test_access_after_restores.py`, and both seeds in `tests/restores/test_sequences.py`. The
random sequences now exempt a removed destination, and require the latest address that either database has.

A search with 1,169 restore steps then failed for seeds 5036 and 5041. In each, the check required a role or a save that
neither database had. It now requires exactly the latest one that either has, as the manual does.
