# A delayed write of a gateway's name undid a later one

## Symptom

An independent tester held back the first attempt of a rename, and forwarded it after a later rename. One key with two
bodies was also accepted for paddocks and herds.

## Cause

The route never read its idempotency key. Claiming the request did not fix the tester's case, whose delayed attempt
differed in white space: a request's id covers its body, so outside the routes for edits another body was simply another
request.

## Fix

The route claims its request, and every claim also takes its key, method and path in a unique index. Another query or
body with that key gets 422.

## Cost

One more statement and index entry for each write with a key.

## Tests

`tests/api/test_ignored_input.py` and `tests/reproductions/test_gateway_write_ignores_key.py`.
