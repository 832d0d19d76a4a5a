# A former primary never rejoined

`tests/cluster/test_hung_disks.py` found this regression once, on a busy machine. After its disk had recovered, the replaced primary stayed on the old timeline.

## Cause

During its demotion, the [replication guard](memory-snapshots.md) took a standby's WAL for evidence of a rollback; why is not known. Its marker kept the refusing
rules through the restart, and only a new copy of the data removed it. No copy was requested, because the lease was already lost. The rules also refused the
connection by which Patroni reads its own timeline, so it never rewound.

## Fix

The marker protects only a standby that is not yet promoted. It is removed, with the rules, once another node is the primary. This costs a standby two `stat` calls a second.

## Test

`test_a_former_primary_ends_its_refusal_once_another_node_is_promoted` in `tests/cluster/test_memory_snapshot.py`.
