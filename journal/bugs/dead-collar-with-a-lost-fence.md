# A collar that reported a lost fence and then died blocked its herd

An independent tester let a collar report a version that a restore had lost, and then silenced it. Two hours later every cancellation
in its herd still got 409 `unknown_version`. If the backup had the collar in a pen, not even an edit of the herd ended that.

The [30-minute limit](../collars-after-a-restore.md) covered only collars that had never reported. It now also covers one that is silent.
No protection is lost: the reissue is withheld from such a collar, which keeps its fence if it returns, and then blocks again.

`cuesta after-restore` had the same mistake, and exited with status 1 for ever. It still lists the collar, but no longer waits for it.

The fix costs nothing. The tests are `test_a_collar_that_reports_a_lost_fence_and_dies_stops_blocking_its_herd`,
`test_collar_with_a_lost_fence_keeps_the_step_open_only_while_it_reports` and `tests/reproductions/test_dead_flagged_collar_blocks_herd.py`.
