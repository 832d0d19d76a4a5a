# An observer's login hid a farmer's

## Symptom

An independent tester accepted an invitation as a farmer and then one as an observer. `cuesta release --ranch` got 403.

## Cause

The latest login that was valid for the ranch won, whatever its role.

## Fix

A login records whether it is an observer's, and such a login yields to another. That is limited to one deployment,
because two can have a ranch of the same id.

## Cost

None.

## Tests

`tests/reproductions/test_observer_login_blocks_release.py`.
