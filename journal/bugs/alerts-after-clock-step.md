# A database clock that was ahead stopped alerts

## Symptom

An independent tester set the primary's clock a day ahead for 5 s. After the correction a recipient got no alerts, and
showed no failure.

## Cause

A lease or the next attempt was stored with the wrong clock's time.

## Fix

A recipient is also due if its next attempt is further away than any delay can be.

## Cost

A message can be repeated when the clock steps back, which at-least-once delivery allows.

## Tests

`tests/reproductions/test_primary_host_clock_stalls_alerts.py`.
