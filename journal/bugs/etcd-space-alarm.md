# etcd's space alarm hid that one failure would stop all writes

An independent tester raised the `NOSPACE` alarm. All metrics stayed healthy, and the crash of one standby then stopped all writes.

**Cause.** During the alarm etcd renews leases and answers reads, so Patroni looks well. It cannot write the sync key, though, so it
never drops the failed standby. The alarm lasts until someone clears it, even after the hourly compaction has freed the space.

**Fix.** The maintenance service compacts, defragments each member and clears the alarm, within about 2 s. Nothing needs etcd's history
except the search for the [last synchronous standby](../memory-snapshots.md), which then falls back on the witness. A larger quota was
rejected, because it only postpones the alarm.

The wider fault was that no metric showed etcd at all. A member could be down for months, or two of them, since Patroni's failsafe mode keeps
the primary. Backend nodes have no certificate for etcd, and should get none. Each machine therefore [reports](../full-disks.md#design) its
member's health through the primary. A missing report counts as unhealthy, so `CuestaEtcdDegraded` also shows a stopped maintenance service.

**Tests.** `tests/cluster/test_etcd_quota.py` exceeds a real quota of 4 MiB. `tests/reproductions/test_etcd_space_alarm_stops_writes.py` raises
the alarm as the tester did, and requires the release, where the original script also accepted a changed metric.
