# A destination that was added again stayed ended

## Symptom

An independent tester revoked a farmer's only phone, invited her again and added her destination again. The command
succeeded, and no alert was ever sent.

## Cause

The destination kept its former person, whose access had ended.

## Fix

It goes to its present namesake. Without one, the request is refused unless it names a person. Making it the ranch's was
rejected, because a script that repeats its set-up would then revive the address of someone who has left.

## Cost

None.

## Tests

`tests/reproductions/test_readded_destination_stays_ended.py`.
