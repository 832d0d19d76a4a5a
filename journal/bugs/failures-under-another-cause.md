# Failures were shown under another cause

Release 0.4.2 said that the database was unavailable when only the staff's overview was slow. The first fix covered reads alone. Comparing each class of error of PostgreSQL
and each state of a downlink with the API's codes, the waiting reasons and the alerts found these:

| Failure | Was shown as | Now |
|---|---|---|
| A write waits too long for its ranch or a connection, or loses a deadlock | `store_unavailable` | `write_timeout`, if a barrier then succeeds |
| The server cancels a slow read before the node does | `store_unavailable` | `read_timeout`, likewise |
| The primary's disk is full | `store_unavailable`, and an alert that the node has no database | `store_disk_full`, and that it cannot write |
| A gateway does not transmit, as for a wrong frequency | `no_airtime` | `gateway_failed` |
| An uplink outside the region | A crash of `cuesta collars trace` | Its reason |

A timeout alone does not say which it is: a transaction also waits for a lock whose holder waits for a dead standby. Hence the barrier.

A webhook whose commit is late still gets `store_unavailable`, with a text that names the timeout. Only a network server reads it.

**Tests.** `tests/api/test_failure_causes.py` and `tests/reconciler/test_trace.py`.
