# Raised limits of tests that stay

A review listed five limits that were raised after failing runs. None hides a broken promise.

| Limit | Why it stays |
|---|---|
| A test counts as hung after 900 s instead of 420 s. | It checks nothing of the product, and the longest tests take 7 minutes while all cores are busy. |
| Schemathesis waits 30 s for a response instead of 10 s. | The manual allows an import 20 s. |
| The test of a detailed map lifts the limit of 20 s. | That map took 6.7 s, and 21 s of processor time; 9.4 s and 19 s on 8 busy cores. It fits only with more than one free core, which a parallel suite does not leave. `benchmarks/imports.py` measures it. |
| The admission test tolerates a longer first backlog. | It has no real time in it, and states the present policy. |
| The alerts test waits for the event of a silent gateway. | The wait adds a condition, and every assertion is unchanged. |
