# Accepting an invitation on a device that is signed in

Independent testers found three defects in the exchange of a device's token.

| Symptom | Cause | Fix |
|---|---|---|
| An owner who opened a link for someone else lost her own sign-in. | Nothing compared the two people. | The acceptance gets 409 with both names, and the link stays unused. The console then offers to sign in as the other person. |
| The replaced token stayed valid in the invited ranch. | Only the further ranches moved to the new secret. | It is revoked, unless it is a program's token, which may be in use elsewhere. |
| A ranch's access log lacked a new token. | The copy of a program's token was not logged. | It is logged. |

Revoking the replaced token with its descendants would have signed out the person's other devices. Revoking it alone would have
hidden them from a later revocation of this device. The new token therefore becomes their creator.

A person could also be named `administrator`, and was then indistinguishable from it in proofs and in the log. A new person can no
longer have that name.

The tests are in `tests/api/test_devices.py` and `tests/console/test_invitations.py`.
