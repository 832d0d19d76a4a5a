# A pen never ended on a collar with a slow clock

**Found by** an independent tester, on real processes. A protocol 1 collar without a valid time had stored its return to the
herd. It still enforced the pen 4,400 s after the end, and had no flag.

**Cause.** The search for slow clocks runs with the check of a rollout, and only some rollouts were checked repeatedly:

- those of scheduled edits, although a pen's end is a scheduled version of any edit of the herd;
- those with a `stored` or `pending` collar, although one that is `unreachable` at the move can return.

A rollout that was still open for another collar was not even checked when the pen ended.

**Fix.** A rollout is checked whenever one of its versions becomes due, and then every 5 minutes if any is scheduled.
`recheck_at` is NULL until that check, so the rollouts of earlier releases get it too, without a migration.

**Rejected.** The pass over lasting conditions needs no rollout, but it runs in real time, so no simulation would cover it.

**Cost.** A scheduled move that waits only for unreachable collars is now also checked every 5 minutes.

**Test.** `test_a_pen_ends_on_a_collar_with_a_slow_clock` in `tests/plans/test_readiness.py`, and the test after it. The
tester's collar now has its herd's fence 800 s after the end.
