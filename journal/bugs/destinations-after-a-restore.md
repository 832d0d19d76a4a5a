# A restore silently stopped a destination's alerts

Found by an independent tester, who reassigned a destination or replaced a phone after the backup, and restored with `--replace`.

**Cause.** The restore mixed two states of access. It copied some columns from the replaced database, took a null there for "unknown",
and dropped every token that the backup lacked. A destination then belonged to a person without a token, which neither state had.

**Fix.** The replaced database's rows of `tokens` and `destinations` are kept whole, with every column that its schema has, and also if
the backup lacks them. Adding the missing columns to the list was rejected, because the list was the defect. A restore without that
database cannot know of a new phone, so `after-restore` now lists each destination that gets no alerts.

**Cost.** A restore with `--replace` no longer discards the tokens and destinations that were created after the backup.

**Tests.** `tests/storage/test_access_after_restores.py` has these cases, and random sequences with repeated restores.
