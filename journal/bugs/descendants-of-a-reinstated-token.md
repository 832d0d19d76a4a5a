# A second restore revoked a token, but kept what it had created

An independent tester restored an old backup, and reinstated a token that a later backup had revoked. That token created
an owner's token. A restore of the later backup then revoked the first, and left the second valid.

**Cause.** The restore extended only the replaced database's revocations to their descendants, and not the backup's. The
same held for the backup's role changes.

**Fix.** Both now reach the tokens that only the replaced database has. A token that is valid in the backup stays, with
its descendants, because it can be the new phone that revoked the old one. The cost is one more query.

**Test.** `test_later_backup_ends_what_a_reinstated_token_has_created` in `tests/storage/test_access_after_restores.py`.
