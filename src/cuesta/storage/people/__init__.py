"""People, their devices, and the record of changes to their access (journal/one-identity.md).

A row of `tokens` gives one device a role in one ranch, or in the cooperative's staff if its `ranch_id` is
None. Three ids group the rows, and no name does:

- `person_id` is the same in each ranch that the person has joined from a signed-in device. It grants nothing.
- `membership_id` is one uninterrupted period of a person in one ranch. The role and the notification
  destinations belong to it. While its person is signed out, a row without a secret keeps it valid.
- `device_id` is the same in all ranches of a device, and outlasts a change of its secret.

An owner can add a device for any member, so a device has only the ranches for which it has a row.
"""
