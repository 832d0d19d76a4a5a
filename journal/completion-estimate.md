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

## The 90% time and a range

That estimator had no loss, no neighbours and no learned limit, and its target was partly luck. The estimate is now the
time until 90% of a herd holds the fence, and a range for its last collar. The inputs and outcomes of 372 edits were recorded in
process: about 900 collars of each generated scenario 1 to 30, and parts of dawn, field and storm (seed 21) with and without a
limit. The figures are on those same edits, for the generated scenarios.

| Model | 90% time within 25% | Last collar in the range |
|---|---|---|
| Pouring over the whole cell, plus a wait of one report interval per lost attempt; guessed constants (187 of the edits) | 63% | 76% |
| The same with a congestion term, 14 constants fitted freely | 70% | 77% |
| No limit on offers at a gateway that reaches the whole herd; shares kept at most 1 | 71% | 78% |
| As implemented: the two waits overlap, and a herd's gateways lose some of each other's slots | 71% | 79% |

The free fit chose a precedence of 1.8 and a collision share of 3.1, which are shares, and was 57% too late on dawn without a limit.
It was compensating for a double count: the wait for a collar's report was in both the offer rate and the report wait. With that
removed, the fit added the two waits, and an existing test showed the result to be twice too late for one saturated gateway. The
sum had stood in for the inefficiency of sharing a herd between gateways, which now has its own term. Constants that fitted to
their neutral value were deleted, among them the exponent of the predicted downlink success.

What remains:

- A scenario's first edits are saved when the backend has heard each collar once or never, so it has no loss to observe. In
  storm without a limit, those estimates were up to 5 times too early. A running fleet has that history.
- The loss is that of uplinks on the strongest links. A few weak collars decide the 90% time of some herds, at 300 s a retry.
- Later edits take some slots from earlier ones.

## Storm, and short surveys

The inputs and outcomes of 4,925 edits were recorded in process: 120 generated scenarios, and six seeds of parts of the packaged ones. They showed two systematic errors.

- **Storm is not served in order.** Every herd's 90% time was 42 to 52 min, whether it was saved first or last, while the estimates rose from 10 to 74.
  A herd's last collars are heard so rarely that later herds take the slots. The model now adds a share of later work, which grows with the cell's
  channel load. It includes edits that are extrapolated from the last minutes.
- **The survey missed bursts.** It counted a burst when it ended, from a link that had just been heard. With 16% loss in bursts of 3, it showed 6% and 1.5
  when edits were saved. It now counts transitions at once, and samples 512 collars for its first 2,000 frames.

The share of 90% times within 25%, and of last collars in the range, on the edits that the constants were fitted to:

| | Generated | Storm | Storm, no limit | Field, no limit |
|---|---|---|---|---|
| The earlier model and survey, with 256 collars (three quarters of the runs) | 64%, 76% | 44%, 72% | 24%, 51% | 55%, 48% |
| The new survey alone | 66%, 77% | 31%, 58% | 24%, 52% | 65%, 70% |
| Later work alone, refitted (three quarters of the runs) | 66%, 80% | 85%, 100% | 89%, 98% | 58%, 43% |
| Both, with 39 free constants | 70%, 83% | 88%, 100% | 94%, 94% | 75%, 71% |
| The same, with 112 collars per sample instead of 28 | 70%, 83% | 88%, 100% | 90%, 94% | 72%, 71% |
| Both, with the terms that were kept | 69%, 82% | 87%, 92% | 78%, 94% | 66%, 76% |

The free fit reached its storm figures with three times the real congestion, and a retry exponent of 5, which would be far too late for a single edit. We
first took congestion from observed loss. That is low until the rush begins: after 30 quiet minutes, 15% to 29% of storm's estimates without a limit held.
Computing it from collars, airtime and channels gives 76%.

Those constants were 30% to 70% too late for a lone urgent edit in a shared cell. They had been fitted to rushes, and had absorbed the edits that follow. Adding 435
widely spaced edits to the fit took those of `dawn` from 55% to 78%, and those of generated scenarios from 67% to 74%. No rush lost more than 4 points.

### What cannot be predicted

| A predictor of the generated scenarios that also knows | Within 25% |
|---|---|
| The true loss and burst length | 71% |
| The same, with gradient boosting on 42 features of the cell | 72% |
| The same, and the edits that are not saved yet | 78% |
| Three other runs of the same scenario, with 0.03 to 0.09 dB more or less path loss | 90% |

So 80% needs the future edits and more than a sample of the links. Even the last predictor's range contains only 87% of last collars, and 79% in `field`.

### Found by the final measurement

With 242-byte downlinks, only 13% to 17% of `dawn`'s estimates held. A delivery is sized to the data rate at its collar's next uplink, so the estimate counted two fragments for one.
Sizing a copy gave 80% to 85%. The wait for the next hour's duty cycle had also been added to a queue that already lasted that hour. That was corrected after the measurement.

### Groups

Only 7% to 30% of the estimates for the last member were within 25%. The model gave each member a chance of 0.3 times the loss to miss a whole cycle, so it
predicted an extra 300 s for nearly every herd of 100. A member has two windows and two receipts, so that chance is of the order of the loss squared.
The median last member finishes 30 s after the lossless time.

A grid of 192 variants was fitted to 293 edits of 12 runs with even seeds. Half the squared loss gave 65% of them within 25%, against 40% before: 71% to 85%
on `dawn`, and 43% on `field`. Terms for the length of loss bursts and for repair rounds gained under one point, and were dropped. The rest is two-valued:
one member of a herd loses a cycle or none does. So the range now always includes a further cycle. No run of the fit was congested, so the congestion term is a guess.
