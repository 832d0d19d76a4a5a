# A lost acceptance signed a device out of its first ranch

## Symptom

An independent tester dropped the response to the acceptance of a second ranch's invitation. The device's token had been
replaced, and the owner lost her first ranch.

## Cause

The console sent the request once. Only accepting the same link again returned the new token, and nothing said so.

## Fix

The acceptance is retried like any write. The device also stores the code until it has an answer. If its token is refused
meanwhile, it reopens the invitation, and it completes that one before it accepts another. Signing out deletes the code.

## Cost

None.

## Tests

`tests/console/test_invitations.py`.
