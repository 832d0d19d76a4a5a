# People and devices

## Problem

Release 0.2.0 knew only tokens, each for one ranch. The staff shared the administrator's, which also exports every collar key.
A second ranch's invitation replaced the first token in the browser, two tokens of one person looked the same, and a destination
had no connection with anyone's access.

## Options

These were compared by reasoning about who can obtain which secret. Only the third was built.

1. **Several tokens in the browser.** The server would not change, but it would not know that two tokens are one device, so a lost
   phone would need a revocation in each ranch, and the API would still have no people.
2. **A global person with memberships, and tokens that stand for the person.** This is the usual model, and it relies on a login
   that only the person controls. Here every secret starts with an owner, who can open the invitation or has seen the token. The
   owner of one ranch would then gain each ranch that the person joins later. Preventing that needs a scope on each token.
3. **A row for each device and ranch.** The rows of one device share a secret, and those of one person in a ranch share a
   `person_id`. Revocation, expiry and the suspension after a restore keep working row by row, and an owner's queries never touch
   another ranch. The staff are rows without a ranch.

## Consequences

- A secret never gains a ranch. Accepting an invitation issues a new secret and moves the device's rows to it. A token that an
  owner created is copied instead, because a program may also use it.
- A ranch that is joined on the phone does not appear on the laptop. The person adds the laptop again from the phone. That is the
  price of the first rule.
- Every role can add a device, and so can a thief. Revoking a device therefore revokes the devices that it added.
- A name and role identify a person only while that person has access. Otherwise a new employee named Ana would revive the
  mailbox of the dismissed one.
- The last use is written in the background, at most every five minutes for each token, so a request still costs one read.

## Destinations that belong to nobody

Release 0.2.0 did not record whose address a destination is, and a name such as `phone` does not say. At first such a
destination belonged to the ranch. A dismissed person then kept getting positions until an owner thought of it.

| Option, once anyone has left | Problem |
|---|---|
| Keep sending, and tell the owner | The leak lasts until the owner acts. |
| Stop sending | Whoever stayed misses an escape. |
| Refuse the revocation until all destinations are assigned | A revocation must never wait, and an expiry asks nobody. |
| Say only that there is an alert, and keep the events (chosen) | The address still learns when an alert occurs. |
