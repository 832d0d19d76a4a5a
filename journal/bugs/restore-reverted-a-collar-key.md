# A restore reverted a collar's key

A reviewer suspected this from the code, and a developer confirmed it on a running cluster. After `restore --replace`, a device with
a leaked key confirmed fences again, and the collar that held the new key got none. The access log still listed the change.

**Cause.** The restore kept the replaced database's tokens and destinations, but not its collar keys.

**Fix.** It keeps the replaced key if, of the `key_changed` entries that only one access log has, the latest is the replaced
database's. The former keys of both stay, so earlier receipts verify. A later time of registration was rejected as evidence, because a
lost collar can be registered again from an outdated list.

**Cost.** A restore no longer undoes a mistaken key change. Without the replaced database, or if an earlier restore has lost the
collar itself, nothing knows the newer key.

**Tests.** `tests/storage/test_restored_keys.py` and `tests/reproductions/test_restore_reverts_collar_key.py`.
