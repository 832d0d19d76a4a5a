# A release that waited in a paused machine was saved

## Symptom

An independent tester paused nginx and its node while a release with a correct `Attempt-Time` waited. It was saved when
they resumed.

## Cause

The fix for a resumed node that refused new releases took the younger of the client's time and nginx's, and a resumed
nginx stamps every request as new.

## Fix

The stamp of nginx counts only if the client gave no time.

## Cost

In the second after a node resumes, a release from a client with a wrong clock gets 503, and is saved by its repetition.

## Tests

`tests/reproductions/test_paused_machine_saves_stale_release.py`.
