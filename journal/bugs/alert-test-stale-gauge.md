# The alert test read a gauge before it was measured again

## Symptom

CI failed once: the healthy ranch of the test with a dead gateway had the alert `CuestaAnimalsUnfenced`.

## Cause

The test, not the product. Every herd of the test is unfenced from its first move until its collars confirm, and the
test shortens the rule's 30 minutes to 2 s, so the alert fires rightly during the set-up. A node measures a ranch every
5 s. If the expected alerts were all firing before the healthy ranch's next measurement, the test saw the earlier alert.

## Fix

The test first waits until the gauges of the confirmed herds are 0 and their alerts have ended. Its assertion that no
other alert fires is unchanged. Waiting until the two sets are equal would have been shorter, but would accept a false
alert that passes.

## Tests

`test_alerts_fire_in_a_morning_with_a_dead_gateway` in `tests/server/test_alerts.py`.
