# A release exceeded the duty cycle although both records were readable

**Found by** an independent tester, on a real node: 42.8 s of 36 s. Another tenant's sensors went unanswered twice, and got MAC commands just before the release.
The same tester showed that one lost statistics message cancelled frames that had been sent, and fences reached 36.8 s.

**Cause.** A release scales the recent assumptions by the share of the earlier ones that were true, which was 0. Without that rule, many sensors would block it.

**Fix for fences.** Where the gateway's log spans an hour, only that log counts. It gives a true bound that does not grow with the number of sensors: a gateway
cannot transmit for longer than the time since the log was read. The log is therefore read every 30 s while collars wait, and every 10 s during a release.

**The attempt for releases was undone.** With the same bound, the tester's case reached only 20.6 s. But 10 to 22 s of an allowance then stay unused, and a second
tester showed that a gateway which had sent 18 s released no collar beside 60 sensors. That is the greater harm. A release now sees a fresher log, but can still
exceed the limit after a burst that is newer than the records. Closing that needs a record without delay, such as a log stream that stays open.

**Cost.** More reads of those gateways' logs, and the unused airtime for fences. A global API key removes all of this.

**Tests.** The last four of `tests/storage/test_airtime.py`, of which one case is expected to fail.
