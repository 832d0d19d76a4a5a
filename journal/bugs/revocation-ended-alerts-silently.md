# Revoking a phone ended a person's alerts without a warning

## Symptom

An independent tester revoked a lost phone from which its holder had added her laptop. Both were revoked and her
notifications ended, but the dialog did not say so, and the next escape reached nobody.

## Cause

The dialog counted only the selected device, not those that are revoked with it.

## Fix

It includes them. `cuesta tokens revoke` warns of each destination that has ended or is withheld.

A promotion by a second invitation ended them in the same way: another role makes a new person, and the acceptance revokes
the former one's token. The destinations now pass to the new person if the name is the same, and the access log says so.

## Cost

That command makes one more request.

## Tests

`tests/console/test_invitations.py` and `tests/api/test_devices.py`.
