# A primary that resumed from a snapshot after a failover never rejoined

A developer found this while checking whether a [rolled-back primary](../memory-snapshots.md) can keep diverged data. The standbys had
already replaced it, so its guard made no comparison. It wrote a little WAL of its own before Patroni demoted it, and then logged
`record with incorrect prev-link` twice a second. It never became synchronous, so it served nothing, but the cluster had lost a copy.

**Cause.** Its WAL ended before the fork of the timelines, and Patroni rewinds only a node that is beyond it.

**Fix.** A disconnected standby requests a copy if, in two checks 5 s apart, it has not replayed WAL that it has received from before
the last fork, and a primary answers. Copying every demoted primary was rejected, because its disk can be the only other copy of a commit.

**Limit.** This relies on PostgreSQL rejecting the mixed WAL. If the resumed machine's last record has exactly the position and length
of a real one, replay continues, and nothing notices. That was not observed.

**Test.** `test_primary_that_resumes_after_a_failover_is_copied_again` in `tests/cluster/test_memory_snapshot.py`.
