# The baseline

Every gain is measured against one fixed run, so that run has to be a fair one and a plausible one.

The baseline is commit `c7f7511`, tag `baseline`: fixed-width coordinates in 5 fragments, and the next missing
fragment enqueued on every uplink. All other code is shared with the product.

`cuesta simulate dawn --scheduler greedy --encoding raw --workers 8`, seed 1, on a 32-core AMD EPYC virtual
machine that ran other simulations at the same time. One run.

| Figure | Value |
|---|---|
| Assignments; unconfirmed; violations | 30,000; 0; 0 |
| Rollout latency, p50 / p99 / maximum | 42.8 / 133.7 / 194.9 min |
| Ideal latency | 26.9 / 115.5 / 175.4 min |
| Herd latency | 88.6 / 179.6 / 194.9 min |
| Worst ranch's p99 | 188.5 min |
| Downlinks and uplinks per confirmation | 6.22 and 35.6 |
| Uplink delivery ratio | 0.978 |
| History | 2,221,645 events |
| Wall time | 435 s |

A coarse model without a backend, made before any of this code, predicted 38 / 121 min with an ideal p99 of
106 min. The measured p99 is 10% higher, and so is the ideal (9%): the ratio of the two is 1.16 here and 1.14 in
the model. Nothing was fitted.

The p99 is within 16% of the ideal for 5 fragments. No scheduler can therefore gain much on this scenario; only
fewer fragments can.
