# A repeated token creation made a second token

## Symptom

An independent tester found that one idempotency key created two tokens, with two bodies or across a change of the
signing key.

## Cause

The only record of the request was the hash of its secret, which depends on the body and the signing key.

## Fix

The token's id is derived from the caller and the idempotency key. A second secret for one id gets 422 if the fields
differ, and otherwise 409. The secret of an accepted invitation is derived from its code instead of the signing key. The
shared record of requests was not used, because it does not tell two callers apart.

A token that an earlier release created has a random id. Its repetition is recognized only with the same signing key,
and that stays open.

## Cost

An acceptance that is repeated across the upgrade gets `invitation_used`.

## Tests

`tests/api/test_repeated_writes.py` and `tests/reproductions/test_token_retry_creates_second_token.py`.
