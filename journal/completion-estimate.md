# Completion estimate

The target is an estimate, at the moment of saving, within 25% of the time to the herd's last confirmation for 80% of
dawn's edits. All figures here are from the 544 edits of full-size dawn, seeds 11 and 12, run in process.

| Estimator | Scheduler | Within 25% |
|---|---|---|
| Versions poured in order into the gateways that reach them, guessed constants | Without slot holds | 63% |
| The same, 6 constants fitted | Without slot holds | 71% |
| Gradient boosting on 12 features, cross-validated | Without slot holds | 71% |
| Fitted pouring, as implemented | Holds for the last 20 collars | 71% |
| The same | Holds for the last 60 | 77% |
| Refitted, on the recorded states | Holds for the last 60 | 83% |
| Gradient boosting | Holds for the last 60 | 84% |

The wrong guess was that the estimator needed more detail. Boosting, which gained nothing, showed that the outcome
itself was unpredictable: a herd's last collars lost their slots to the next herd, 300 s at a time, and the last 5% took
between 3 and 13 minutes (10th to 90th percentile). Holding slots for those collars, in the scheduler, mattered more
than any change to the estimator.

The fit prefers a success exponent of 2.5 over the physical 1, because a poor route is also refused more often, and a
precedence of 0.6 over 1, because an older edit does not get all of a gateway.

The estimator samples 28 collars per version and caches for 10 s. The first version scanned every pending collar, and
took 30% of the CPU time of saving an edit.

On seeds 101 to 103, through the API of a real cluster, it reached 78%, 79% and 80%, and then 80%, 82% and 81% in
a repeat, so it sits at the target.

It does not transfer to other conditions. Before the refit it was within 25% for 41% of edits in shared cells, where
it cannot see the other ranch, for about 6% in storm, and for none with 25% burst loss, where one collar's bad luck
decides the outcome.
