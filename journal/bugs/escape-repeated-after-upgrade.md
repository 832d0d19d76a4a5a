# A repeated webhook raised an escape again after an upgrade

Found by an independent tester. An animal escaped and returned on 0.2.0, and the escape's webhook was repeated after the upgrade.

**Cause.** A node logs even a duplicate of an escaped report, in case its first write failed, and relies on the log to discard it.
Release 0.2.0 had no log.

**Fix.** A migration cannot rebuild the log, because 0.2.0 kept no payloads. It did keep the fingerprints of the last 16 uplinks. This
release sets `UplinkOrder.escaped_at` whenever it logs an escaped report, and saves both together. A known fingerprint without that
time was therefore counted by 0.2.0, and is ignored. An older replay cannot be told from a delayed escape, and still raises an event.

**Test.** `test_an_escape_that_release_0_2_has_counted_is_not_counted_again` in `tests/storage/test_escapes_after_upgrade.py`.
