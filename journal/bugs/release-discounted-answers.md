# A release exceeded the duty cycle although both records were readable

**Found by** an independent tester, on a real node: 42.8 s of 36 s. Another tenant's sensors went unanswered twice, and got MAC commands just before the release.
The same tester showed that one lost statistics message cancelled frames that had been sent, and fences reached 36.8 s.

**Cause.** A release scaled the recent assumptions by the share of the earlier ones that were true, which was 0. Without that rule, many sensors blocked it.

**The first fix was undone.** It counted the recent assumptions in full. A second tester showed that a gateway which had sent 18 s then released no collar beside
60 sensors. "Recent" meant up to a minute: charges are rounded to 20 s, the log was taken to lack another 20 s, and a read of 10,000 entries takes 15 s.

**Fix.** Where the log spans an hour, only that log counts, for fences and releases alike, and "recent" now means about 10 s:

- The log's stream stays open while new assumptions arise. A silent stream may have failed, so it proves nothing beyond its last entry.
- The assumptions of the last two minutes keep their exact times.
- A gateway has one transmitter, so the assumed and the unread answers together take at most the time that the log lacks.
- One failed read used to discard the log, after which the statistics and the scaling applied again. Now three in a row must fail.

Where no stream stays open, the log is read every 10 s from the moment at which a release is loaded.

These are the second tester's cases on a real node, with two collars at SF12. Release 0.4.0 had released both at once.

| Sensors | Airtime sent before | Collars released by the first fix | Now, after one and after two uplinks |
|---|---|---|---|
| 100 | 12.0 s | 0 | 2, 2 |
| 60 | 18.0 s | 0 | 2, 2 |
| 100 | 18.0 s | 0 | 1, 2 |
| 200 | 18.0 s | Not run | 1, 2 |
| 60 | 22.4 s | 0 | 1, 2 |
| 30 | 23.9 s | 1 | 2, 2 |

**Wrong guess:** that the stream alone would do. Until the unread answers shared the transmitter's time, 100 sensors still blocked one collar, and 200 both.

A third tester showed that a server whose clock was 10 s ahead blocked releases on an idle gateway. No entry matched the node's clock, so the stream never counted as current, and a
read of a busy log never ended. A stream now also counts once the offset between its timestamps and their arrival has been stable for 15 s.

**What has no fix.** Take a gateway that has sent 26 s, and four SF12 uplinks of such sensors in the last 10 s. In one history they get no answers, and a release is legal. In the
other they get the longest, and it is not. Every input up to the collar's receive window is equal. The release waits, which breaks no promise in either history: the collar gets it
with an uplink that follows fewer sensors, or once airtime has expired. A global API key removes the doubt.

A stream with a constant delay of over 5 s cannot be told from a server whose clock is behind. It counts as current, so the answers within that delay are missed. Distrusting both
blocked releases.

After a burst of sensors, a silent stream proves nothing about its last 10 s. The log is read again once a release is loaded, so a collar that reports during that read, in the first
7 to 17 s, waits for its next uplink. Release 0.4.1 sent it. Both cases are expected failures in `tests/reconciler/test_known_airtime_issues.py`.

**Cost.** Those delays, the first from about two thirds of an allowance on. One more connection, with up to 100 streams, each of which makes the server poll its Redis once a second.
The stream follows ChirpStack's source, and has not run against a real server.

**Tests.** The last four tests of `tests/storage/test_airtime.py`, the last of `tests/storage/test_known_issues.py`, `tests/server/test_followed_logs.py`, the last two of `tests/integrations/test_frame_logs.py`, and
`tests/reproductions/test_release_beside_sensors.py`, in which release 0.4.1 reaches 38.7 s.
