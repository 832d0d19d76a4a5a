# A copied collar key was accepted, and an export was not logged

An independent tester added a row to a ranch's collar list with the key of the row above. Registration and import both accepted it,
because they compared only the keys that changed.

Both now compare a new key with those that the ranch's active collars keep. Two collars can still swap keys. A retired collar's key
is free, because retiring is how a mistyped DevEUI is corrected. A refused row leaves its collar's key in use, so the import follows
such chains.

The same tester found that a ranch's key export includes the present key of a collar that has since been transferred, while the new
ranch's log said nothing. The export needs the collar's keys for earlier proofs, so it is now logged in both ranches.

The tests are in `tests/api/test_collar_keys.py`.

## Keys of different ranches

A review of the known issues found that a transfer could bring a collar into a ranch that already had its key. The transfer is now refused.

Two collars can still share a key in different ranches, where the manual promises no check, or if 0.3.0 registered them. A check across
ranches would need a lock that all ranches share. Refusing a stored key would cut a working collar off.

| Under default settings | Can |
|---|---|
| Anyone, if no key is entered | Nothing: each key is derived from the fleet key and the DevEUI. |
| A farmer who enters another ranch's key | Nothing further. The farmer knew it, and the backend tags fences only for the farmer's own DevEUIs. |
| Whoever records the frames of one such collar | Nothing: every tag covers the DevEUI. |
| Whoever extracts the shared key | Forge tags for both collars, but needs the other's LoRaWAN session or the network server to use them. |

`cuesta deploy check` therefore lists such collars to the operator, who may see every ranch.

The lock was the wrong reason to check nothing. A key that is copied by mistake arrives in a later request, and a lookup without a lock finds it. Only entered
and replaced keys are stored, so a partial index serves that lookup. The refusal tells a farmer that some collar has the key, and not which.

Overlapping transactions of two ranches did not see each other's keys. Only the last option was built:

| Option | Verdict |
|---|---|
| An exclusion constraint | Stored duplicates must open, also from backups. |
| One advisory lock | Each import with keys would stop the registrations of every other ranch. |
| An advisory lock for each key | A large import would exhaust the lock table. |
| Insert each key's digest into `key_claims`, and delete it again | Chosen. The unique index makes only a transaction with the same key wait, and the table stays empty. |

Writing that also showed that a transfer returned a retired collar to service after checking only its new ranch.

Stored duplicates stay, because only a person can give a collar of protocol 1 or 2 another key; an expected failure in
`tests/api/test_collar_keys.py` shows that.
