# A failed read lost an accepted invitation's token

## Symptom

An independent tester let one request after `devices accept` fail. The token was discarded, and the invitation was used
up.

## Cause

The login was saved only after three further requests.

## Fix

It is saved at once, and replaced when the proof key has been read.

## Cost

None.

## Tests

`tests/reproductions/test_accepted_invitation_loses_token.py`.
