# A refused login hid a valid one

## Symptom

An independent tester's `cuesta release` got 401 after leaving the staff, and 403 after accepting a viewer's invitation,
although a login that could release was saved.

## Cause

The latest login for the ranch was the only one tried. An earlier fix had exempted only observers.

## Fix

After 401 or 403, a command that has saved nothing runs again with each earlier login for the same URL and ranch. Saving
each role was rejected, because roles change and tokens are revoked on the server. An equal signing key does not
suffice, because a restored copy of a deployment has it too.

The first fix ignored whose login it was. A tester found that a revoked viewer's `devices invite` then printed a link for
the owner. A login now records its person's name, and only a release uses that of another or an unknown person.

## Tests

`tests/api/test_saved_logins.py`.
