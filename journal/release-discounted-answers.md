# A release exceeded the duty cycle although both records were readable

**Found by** an independent tester, on a real node: 42.8 s of 36 s. Another tenant's sensors went unanswered twice, and got MAC commands just before the release.

**Cause.** A release scaled the recent assumptions by the share of the earlier ones that had been true, which was 0. Without that rule, many sensors would have blocked it.

**Fix.** Where the gateway's log spans an hour, a release counts what a fence counts. Both now have a true bound that does not grow with the number of sensors: a gateway
cannot transmit for longer than the time since the log was read. The log is therefore read every 30 s while collars wait, and every 10 s during a release. That also lets
fences through beside any number of sensors.

The statistics no longer count there. The same tester showed that one lost statistics message cancelled frames that had been sent, and fences reached 36.8 s.

**Cost.** More reads of those gateways' logs. Beside many unreadable sensors at SF12, 10 to 22 s of an allowance stay unused even for a release, and a collar's first
uplink can find the log too old. A global API key removes all of this.

**Tests.** The last three of `tests/storage/test_airtime.py`.
