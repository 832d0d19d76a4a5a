# A move list kept a move that a restore had lost

**Found by** seed 93005 of the model-based test, as a `key_mismatch` without a cause. It passed when replayed, and failed with 2 of 4 other seeds of the latencies.
The wrong guess was that its repeated downlinks caused the flag. They follow the failure.

**Cause.** A move list keeps the stored moves before its own, so after a restore the backend first sends a fence body, which keeps none. It did not if it
believed that the collar stored a move of the plan. And it believed that of every version between the active and the newest stored one, even if the latter
was lost. Here an 11-byte report had yet to show the active version, so the backup's due move counted as stored.

The collar then held the lost move behind a known one, and no report could show it. It would have enforced that fence at its time, although the farmer had been
told otherwise. The next move exceeded its plan of two, which a collar reports as a failed checksum.

**Fix.** A lost stored version implies no earlier one. After a restore, a pending move also waits until a report has shown the stored version.

The first attempt only waited for the active version. The new test still failed, because a known active version can be outdated.

**Tests.** `test_plan_after_a_restore_replaces_a_lost_move_whichever_small_report_comes_first` fails without either half of the fix.
