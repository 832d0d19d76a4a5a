# An empty database made the console erase its token

Found by an independent tester, whose console was open while the nodes ran on an empty database, before `cuesta restore`. The console has
the only copy of a token, so the farmer needed a new invitation.

**Cause.** An unknown token got the same answer as a revoked one.

**Fix.** The code stays `unauthorized`, for programs, and gains the parameter `is_unknown`. The console then shows the sign-in page, but
keeps the token. A special answer for a database without ranches was rejected: restoring too early a backup by mistake has the same effect.

**Test.** `test_token_that_an_empty_database_does_not_know_works_again_after_the_restore` in `tests/console/test_sessions.py`.
