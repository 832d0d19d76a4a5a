# A replay ended the escape of an unfenced animal

**Found by** the model-based test, seed 30001058: an escaped animal was shown as `not_entered` after the replay of an old inside report.

**Cause.** An escape ends once its reports have a proven successor and an inside report follows in the log. The successor could be a report of no
enforced fence, after a move, a storage loss or an invalid fix. Any inside report behind it then ended the escape, without proof of its own order.

**Fix.** The ending report must itself be proven later than the last escaped report, or than an unenforced report that is. A report of an earlier
version is never a return.

**Cost.** Such a return needs a challenge after a rejoin or a long gap, as every other one does.

**Tests.** `tests/model/sequences/replay-ends-unfenced-escape-30001058.jsonl`, and `test_a_replay_ends_no_escape_while_the_collar_enforces_nothing`.
