# Raised limits of tests that stay

A review listed five limits that were raised after failing runs. None hides a broken promise.

| Limit | Why it stays |
|---|---|
| A test counts as hung after 900 s instead of 420 s. | It checks nothing of the product, and the longest tests take 7 minutes while all cores are busy. |
| Schemathesis waits 30 s for a response instead of 10 s. | The manual allows an import 20 s. |
| The test of a detailed map lifts the limit of 20 s. | That map took 6.7 s, and 21 s of processor time; 9.4 s and 19 s on 8 busy cores. It fits only with more than one free core, which a parallel suite does not leave. `benchmarks/imports.py` measures it. |
| The admission test tolerates a longer first backlog. | It has no real time in it, and states the present policy. |
| The alerts test waits for the event of a silent gateway. | The wait adds a condition, and every assertion is unchanged. |

## Four tests of groups

| Test | What had happened | Now |
|---|---|---|
| Two with an owner that keeps changing | Their interval went from 450 s to 300 s, once groups formed within 330 s. That changed their workload to make them pass. | Both run with both intervals. With 450 s members join new groups, so the test checks each collar's firmware for the retired keys. |
| A frame without GPS is at least 40 ms early, beyond two backhaul delays | It became 20 ms. | It stays. The 40 ms were half of the *exact* median of the jitter, 42 ms, which the former model of the server used. The Things Stack takes the median of 20 samples, so that half varies by about 9 ms. The bounds on the mean and the deviation never changed. |
| Groups resume after an outage, within 500 s | A new case with two groups got 600 s. | The second group's first burst after the outage is at 457 s, and its receipts are two rounds later, so 500 s was impossible. Each group must now confirm within 90 s of that burst, which is stricter in both cases. |
