# A revoked phone stayed signed in to another ranch

Independent testers found three ways in which a revocation did less than it said.

## A new device that has only one of the ranches

Eva's phone has ranches A and B. She loses it, A's owner adds a device for her, and she revokes the phone there. The console said
that the phone was signed out, but it still edited B.

Revoking the phone everywhere was rejected. A's owner can accept the link herself, and the server cannot tell the two histories
apart. Any owner could then end a person's access to other ranches, or a manager's. Even naming B would disclose it.

The revocation is now recorded on the phone's remaining tokens, with the ids of the revoking ones. When that device accepts an
invitation to B as the same person, it has proved who holds it, and the phone is revoked in B with all that it has added since.
The dialog says which ranches it covers, and what ends the rest. Until Eva or an owner of B acts, the phone keeps B.

## The command line

It saves one token for each accepted invitation, and revoked with only one. It now asks with each other login of the deployment
which devices the first has revoked, and revokes them too. Merging the tokens at acceptance, as the console does, would not have
helped the logins that are already saved.

## Event streams

A stream checked its token only when it opened, and lasted 30 s. It now checks before each batch of events, at the cost of one
query for each stream and batch.

The tests are in `tests/api/test_identities.py`, including one in which an owner poses as the person.

## Who can do what

| Under default settings | Can |
|---|---|
| Whoever has Eva's unlocked phone | Act in B with her role, until it is revoked there. |
| Eva, on any device that has B; an owner of B; a manager | Revoke the phone in B at once. |
| An owner of A, or a device that has only A | Revoke it in A, and learn or change nothing in B. |

`test_a_revocation_reaches_a_ranch_that_the_new_device_lacks` is the expected failure. Its requests are those of
`test_an_owner_who_poses_as_a_person_ends_no_access_to_another_ranch`, which needs the opposite answer, so no server can pass both.
