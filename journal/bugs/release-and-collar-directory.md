# A release never reached a retired collar behind the shared webhook URL

## How it showed

An independent tester retired a collar, restarted the ingress and released the ranch. The collar's webhooks got 204 as
those of an unknown device.

## Cause

The ranch's owner loads a retired collar that awaits a release, but the directory looked up only active collars.

## Fix

Both use one SQL expression. Listing every retired collar was rejected: the owner has no state for the others, so their
webhooks would get 503.

## Test

`tests/plans/test_changes_during_release.py`, `test_directory_has_a_retired_collar_only_while_it_awaits_a_release`.
