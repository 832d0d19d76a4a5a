# Unconfirmed WAL kept every standby from being promoted

## Symptom

A fault test in `tests/cluster/test_interrupted_recovery.py` timed out once. After the primary was killed, the
synchronous standby logged "My wal position exceeds maximum replication lag" for seven minutes.

## Cause

Patroni refuses a standby that is over 1 MiB behind the position that the primary last published, also in synchronous
mode. A large transaction, such as an import, can be that far ahead before it commits. The test usually killed the
primary before it had published its position.

## Fix

A recovery task removes the limit in etcd, for new and existing clusters. Only synchronous standbys can be promoted, and
they have every confirmed commit, so the limit protected nothing.

## Cost

Each host reads etcd once more every minute.

## Tests

`test_a_standby_is_promoted_although_it_lacks_much_unconfirmed_wal`, which waits until the position is published.
Its first version passed without the fix, because two standbys replace a primary without Patroni's election.
