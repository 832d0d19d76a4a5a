# An invitation made a manager's tab sign-in permanent

## Symptom

An independent tester signed in as a manager for one tab of a farmer's computer, and accepted the farmer's invitation
there. Every later tab was the manager.

## Cause

The console sent the tab's token as `Current-Token`, so the new, persistent token got its access. The new token also
replaced the device's persistent one without getting its ranches.

## Fix

The console sends the persistent token if there is one. Otherwise it sends the tab's with `same_name_only`, and the
server transfers its access only to an invitation of the same name. Omitting the tab's token was rejected, because an
owner would no longer be asked before using up a link for someone else.

## Cost

One optional parameter. Whoever is invited under another spelling of their name signs in to the tab's ranch again.

## Tests

`tests/console/test_invitations.py`.
