# One identity across ranches

## Problem

Up to release 0.4.2 a person was a name and a role within one ranch. Four faults had that cause, and each was reproduced
through the API before the change:

| Steps | Result in 0.4.2 |
|---|---|
| Dóra's new phone revokes the old one in A, and joins B as "Dora". | The old phone is still B's owner, and her list has one device. |
| A manager accepts Luis's invitation, and is then removed from the staff. | His phone is still an owner. |
| Two people are invited as Juan. | They have one id, and one revokes the other's phone with 204. |
| A ranch's last owner is removed. | 204, with no body. |

The mechanism had been patched three times: deferred revocations, `same_name_only`, and a transfer of destinations by name.
The last two are deleted.

## The constraint

There is no password. Every secret starts with an owner, who can open any link that she makes. So a device that owner A has
added for Dora may be Dora's, or A's own, and the server gets the same requests in both cases.

## Options

These were compared by reasoning about who can obtain which secret. Only the last was built.

1. **A token stands for a person, who has memberships.** The owner of A then gains each ranch that Dora has.
2. **Tables of people, memberships and devices, with grants between them.** The people table would have only an id, since each
   ranch chooses its own spelling of a name. A restore merges and suspends row by row, also from the schema of an earlier
   release, and would need those rules three more times.
3. **A recovery code that only the person has.** It tells Dora from A, but the usual way back would remain to ask an owner.
4. **Three ids on the existing rows: person, membership and device.** Rights still come only from a device's rows. The role and
   the destinations belong to the membership, so a person who returns does not revive an old mailbox.

## Decisions

**A person's revocation ends the device only where the revoking device is that person.** 0.4.2 had two tests with the same
requests and opposite answers: the lost phone ends everywhere, and an owner who poses as Dora ends nothing elsewhere. The first
version of this design chose the phone, since a stolen owner's phone can remove every fence. That was wrong: it broke the promise
that an owner changes access only in her own ranch, and let her sign out a manager. The phone's test is an expected failure again.

In the other ranches the revocation is a request, of which their owners are told. These rules for completing it were compared:

| It takes effect when the ranch admits | Result |
|---|---|
| The revoking device, with the same name and role (0.4.2) | "Dora" for "Dóra", or another role, leaves the phone an owner. |
| Any later device of the person's id | The posing owner's request fires when Dora adds a laptop. |
| The revoking device, under any name | B invites A's owner as the viewer "Neighbour". She accepts on the posing device, and ends B's owner. |
| The revoking device, by `person_id` or under the name without case and accents, in any role | Chosen. B's owner chooses both, so B has said who holds the device. |

The same comparison keeps "Neighbour" from taking over a membership whose person is signed out. It cannot tell a posing owner from
a member of the same name, if B invites her too.

**A revoked device stays in the list, whether or not it has another ranch.** Listing it only until it has ended everywhere would
tell the posing owner that there is another ranch, and when it acts. So did `has_other_ranches`, and a warning that appeared only
for such a device. The dialog and the list now depend only on the caller's ranches, and a test compares both cases.

**A membership outlasts its devices.** The first sketch had no such state. Signing out would then have ended a farmer's email
alerts, and revoking the lost phone would have removed Dora from B. A row without a secret now holds the membership, so restores
suspend and reinstate it like a token. An owner's revocation of the last device still ends the access, as the manual had promised.

**An id is no credential.** The first rule for an acceptance was to join the membership that the device's person has in the
invited ranch. A device that A had added, with a viewer's invitation to B, would have become one of the devices of B's owner. It now
joins only a membership that it holds or that no device holds, and with the invitation's role. Otherwise it is a second person.

**Two ids are never merged later.** That would let one device rename people in ranches that it lacks. Someone who has joined two
ranches on separate devices has two ids, and one device can hold both.

**The upgrade merges almost nobody.** A shared secret looked like proof, but the manager's phone above has two people. A shared
secret and a shared name are not transitive: two Juans who had become one would join their other ranches too. It merges only
memberships with one name and exactly the same devices, which changes nothing that any device can do. It cannot separate two Juans.

**A dialog shows a dry run.** The console had its own copy of the recursion, which knew nothing of invitations. The server now
makes the change and rolls it back.

Two other uses of names remain, and neither says who a person is. A new destination without `person_id` still defaults to its only
namesake: requiring the field would break every documented call, and leaving it unassigned would pause its alerts when anyone
leaves. And the command line retries with an earlier saved login of the same name, which that user has anyway.

## Random sequences

`tests/access` has 80 steps a sequence, over three ranches and the staff. After each step it compares every secret's roles and
each ranch's people with the model, and each dry run with what then ends. The model shares no code with the backend, but was
written from the same rules, so it finds faults of the implementation and not of those rules.

| Seeds | Steps | Result |
|---|---|---|
| 0 to 19 | 1,600 | Passed at the first run |
| 0 to 5, with each of seven faults put into the backend | | Every fault was found, by 3 to 6 of the 6 sequences |
| 1000 to 1399 | About 32,000 | 4 failed with a 500. The copy of a program's token took the hash of an invitation that had a revoked row for that ranch. No access was wrong. |
| 1097, 1301, 1313 and 1385, after the fix | 320 | Passed |
| 2000 to 2399, after the fix | 32,000 | Passed |

The sequences have no expiry, no concurrency and no restores. `tests/storage/test_access_after_restores.py` has sign-outs between
restores.
