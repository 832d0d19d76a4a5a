# A proxy's Retry-After held back an emergency release

## Symptom

An independent tester gave `cuesta release` two URLs. The first was a proxy that answered 503 with `Retry-After: 3600`.
The command slept past its timeout, and never tried the healthy URL.

## Cause

The client obeyed any `Retry-After`, before it tried the next URL and without looking at its deadline.

## Fix

Only a problem document of the API sets the delay, and no delay outlasts the deadline. The cap alone is not enough: the
release would still wait 90 s. Obeying the proxy once all URLs have failed is not enough either, because the healthy URL
can be in a database failover.

## Cost

A proxy in maintenance gets a request about every 3 s until the timeout.

## Tests

`tests/client` and `tests/reproductions/test_retry_after_blocks_failover.py`.
