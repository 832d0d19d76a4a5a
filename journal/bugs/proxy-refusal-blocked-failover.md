# A proxy's refusal kept the client from its other URLs

## Symptom

An independent tester reported the lead. If the first URL was a proxy that answered 404, 403, 429, a redirect or a web
page, a request failed at once, even an emergency release, although the second URL worked.

## Cause

Only an indefinite response selected the next URL. A proxy's refusal is definite, but only for its own URL.

## Fix

Every response that is not the API's selects the next URL. The request fails once every URL has given one, or at its
timeout. A proxy's 429 is temporary, and is repeated until the timeout. One round of the URLs is not enough, because the
working one can be in a database failover.

## Cost

With one wrong and one unreachable URL, the error comes after the timeout.

## Tests

`tests/client/test_transport.py`.
