# Commands misstated their outcome behind a proxy

## Symptom

An independent tester found that a truncated 2xx response made a saved release or undo exit 2, as if refused. The test
of every writing command found that an unanswered dry run said "The change may have been saved", and that `notifications
test` could wait for ever.

## Cause

The transport took every 2xx but a web page for an answer. The message depended on the HTTP method. The wait had no
deadline.

## Fix

A 2xx without the expected JSON is repeated like a lost response. The message uses the test for a saving request that
already existed. The wait ends after 90 s. A truncated CSV export cannot be detected if the proxy sends no length.

## Cost

The client scans each response once more.

## Tests

`tests/api/test_lost_responses.py` and `tests/client/test_transport.py`.
