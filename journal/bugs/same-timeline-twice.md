# After a resumption, the returning machine took over with its stale WAL

An independent tester let one machine be promoted while both others were down, cut its power, and ran `deploy resume`. Once it had
returned, a standby's restart gave it the lease, and 23 of 100 saved edits were lost. In other runs it never rejoined.

**Cause.** No survivor had that machine's history file, so the resumption took the same timeline again. Patroni rewinds nothing on an
equal timeline, and the [replication guard](../memory-snapshots.md) took the longer, foreign WAL for evidence of a rollback.

**Fix.** If the last leader is absent, the resumption skips ten timelines with empty history files, as a restore does. The returning
machine is then rewound, and the archive's segments keep distinct names. Comparing history files at its start was rejected, because both
promotions can fork at the same position.

**Limits.** These come from reading the code. If the third machine returns between the creation of those files and the promotion, that standby needs
`patronictl reinit`. A second resumption takes the first one's timeline again if no other machine has followed that. The empty
files can replace the absent machine's history in the archive, on whose timeline no commit was acknowledged.

**Test.** `test_machine_that_was_promoted_alone_rejoins_after_a_resumption` in `tests/cluster/test_resumption.py`.

## A second resumption

A test confirmed the second limit: both successors took the same timeline. Two resumptions always share a machine, so each now records its
timeline in etcd, and the next one skips ten beyond that. A standby with foreign WAL on the primary's timeline also no longer gets the lease
unless that primary has named it synchronous. It is copied again. The test is `test_second_resumption_takes_another_timeline`.
