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

A token of 0.3.0 or earlier has a random id. Its repetition is recognized by deriving the secret as that release did:
0.2.0 serialized other fields, and both derived an accepted token from the signing key.

## What stays open

If the signing key has changed too, nothing links such a token to its idempotency key. A repetition and a new request
with the same body then have the same inputs. Refusing both would deny a person's second device, so both create a token.

Only a caller who may create that token anyway can cause this, by repeating a request across both the upgrade and the
rotation. Both tokens are listed and logged, and nobody has the secret of the lost response. A repeated acceptance gets
`invitation_used`.

## Cost

Each creation and acceptance makes one more query.

## Tests

`tests/api/test_repeated_writes.py` and `tests/reproductions/test_token_retry_creates_second_token.py`.
