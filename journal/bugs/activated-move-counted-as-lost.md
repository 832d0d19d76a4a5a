# A collar went from `stored` back to `pending` after it had activated its move

**Found by** the independent promise check, 2.6 s after a node was killed. The kill was the first guess, and had nothing to do with it.

**Cause.** An 11-byte report said that no move was stored, and had no room for the active version. The status combined it with the active version of a
report from before the move's time, and concluded that the move was lost.

**Fix.** Once the move is due, a missing stored move shows a loss only if the active version was reported at the same time or later.

**Cost.** A collar with small reports that has really lost a due move can show `stored` until it next reports its active version. It lacks
`has_due_fence` either way.

**Test.** `test_a_small_report_without_a_stored_move_shows_a_loss_only_before_its_time`.
