# A former primary never rejoined

`tests/cluster/test_hung_disks.py` found this regression once, on a busy machine. After its disk had recovered, the replaced primary stayed on the old timeline.

## Cause

During its demotion, the [replication guard](../memory-snapshots.md) took a standby's WAL for evidence of a rollback. The guard reads a standby's timeline before its
position, so a promotion in between would explain that; it was not reproduced. Its marker kept the refusing
rules through the restart, and only a new copy of the data removed it. No copy was requested, because the lease was already lost. The rules also refused the
connection by which Patroni reads its own timeline, so it never rewound.

## Fix

The first fix removed the marker once another node was the primary. After a real rollback, that allowed a rewind, which assumes equal WAL up to the fork.
Now the marker requests a copy, whoever moved the lease, and `pg_rewind.sh` refuses data that has it. A false alarm costs one copy.

## Tests

`test_a_former_primary_is_copied_and_ends_its_refusal_once_another_node_is_promoted` in `tests/cluster/test_memory_snapshot.py`, and
`test_rolled_back_data_is_not_rewound`.
