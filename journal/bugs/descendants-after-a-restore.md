# Ending a token after a restore reinstated the tokens that it had created

Found by an independent tester. The script of a dismissed owner could release the ranch again.

**Cause.** `after-restore` had its own revocation, without the recursion of every other one.

**Fix.** It uses the common revocation first, reinstates the rest, and names the tokens that ended too. The same happened if the replaced
database came from an earlier backup, and had revoked the creator without knowing the descendant. The restore now revokes that too.

**Test.** `test_ended_token_takes_its_descendants_with_it` in `tests/storage/test_access_after_restores.py`.

**Existing databases.** Such tokens were first thought to be unrecognizable. The access log does show a token that was ended while it was
suspended, so migration 0151 revokes what it had created for others. Its first version also revoked the same person's devices. An
independent reviewer showed that this locked out an owner who had replaced her phone.
