# A collar that was reused before its first fence had uncertain escapes

**Found by** a tester who read `storage/collars/wearers.py`.

**Cause.** Its new period began with version 0, and no later version then counted as the present animal's own.

**Fix.** A collar that had a fence gets a removal at the reuse, so version 0 means that it never had one. Every version is then its own. This has no cost.

**Test.** `test_an_escape_from_the_first_fence_after_a_reuse_is_certain` in `tests/storage/test_reports_and_wearers.py`.
