# A copied collar key was accepted, and an export was not logged

An independent tester added a row to a ranch's collar list with the key of the row above. Registration and import both accepted it,
because they compared only the keys that changed.

Both now compare a new key with those that the ranch's active collars keep. Two collars can still swap keys. A retired collar's key
is free, because retiring is how a mistyped DevEUI is corrected. A refused row leaves its collar's key in use, so the import follows
such chains.

The same tester found that a ranch's key export includes the present key of a collar that has since been transferred, while the new
ranch's log said nothing. The export needs the collar's keys for earlier proofs, so it is now logged in both ranches.

The tests are in `tests/api/test_collar_keys.py`.
