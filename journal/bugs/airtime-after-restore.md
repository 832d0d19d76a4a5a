# After a restore, a gateway delivered nothing for 82 minutes

**Known from** the design of release 0.3.0. It concerned a gateway without statistics, and one whose counts of two clock hours exceeded an allowance.

**Cause.** A restore without the former database loses the record of spent airtime, and the hourly statistics were the only other evidence.

These are the records of ChirpStack 4.20.2, from its source. The Things Stack enforces the duty cycle itself by default.

| Record | Assessment |
|---|---|
| The gateway's frame log | Built. It has every acknowledged downlink with its time, channel and length, also those of other tenants. Its default length is about 10 frames. |
| Each device's frame log | It lacks multicast frames, and the devices that the backup does not know. |
| Downlink counters | They have no time, gateway or length. |
| Duty-cycle statistics | They arrive with the gateway's other statistics, and only from gateways that track the duty cycle themselves. |

**Fix.** The node takes, at each time, the lower of the two bounds. The log's bound is its downlinks, and a whole allowance just before its first entry.
The manual recommends a log of an hour. Group frames bypass the server, so with a broker the log proves nothing.

The reader of the devices' logs had stopped after the 200 oldest entries, and took them for the whole log; an independent tester showed 47.4 s of 36 s with a log of
500. Both logs are now read to their end, or count as unreadable.

**What has no fix.** Take a gateway without statistics whose log begins at time T. In one history it has been idle for hours. In the other, an edit that the
backup lacks sent 34 s of fragments just before T, which no collar received. The backup, the gateway's records and all later uplinks are equal. One fragment at SF12
before T + 1 h breaks the law in the second history, so P7 requires the wait in both. A share of each allowance that only a release after a restore may spend would
slow every rollout, and at SF12 a tenth of it releases one collar an hour.

**Tests.** `test_the_frame_log_frees_the_airtime_that_the_statistics_do_not`, and `tests/integrations/test_frame_logs.py`.

A release [no longer waits](../assumed-airtime.md) on such a gateway, and `check` fails for it.
