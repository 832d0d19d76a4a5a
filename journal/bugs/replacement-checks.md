# Two replacements that should have been refused

A reviewer found both. During a release, a worn collar without an ear tag had no due fence, so it was accepted as a
replacement and lost its herd and pen. A suspended fence now counts too.

Repeating a replacement succeeded as a retry even after the new collar had been retired or put on another animal. It now
counts as a retry only while that collar is active with the same ear tag.

The last two tests of `tests/plans/test_changes_during_release.py` show them.
