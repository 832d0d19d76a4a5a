# Accepting an invitation deleted a saved token

## Symptom

An independent tester accepted a further invitation to a ranch. That deleted the only copy of an owner's token, or of
one with a second ranch, and `cuesta release` failed.

## Cause

A login replaced every other with the same default ranch.

## Fix

Only `cuesta login` or `cuesta init` with a new token replaces another login, and only one whose ranches it has too.
Sending `Current-Token` as the console does was rejected, because a link does not say which of several logins it
concerns.

## Tests

`tests/api/test_saved_logins.py`.
