# One machine per measured run

## Question

What are the rollout figures, and do the promises hold, when each run has the CPU time that it needs?

The tables of [Performance](../docs/performance.md) take about 150 runs on a real cluster. Each uses up to 8 cores, and `season`
and `week` take 20 minutes or more. On one 32-core machine the runs competed for CPU time: write gaps and timeouts then measured
the machine, and several rows had only one seed.

## Decision

Each run gets an 8-core virtual machine, which is released when its runs have ended. The runs do not communicate, so the
network between the machines has no effect. Processor speeds differ by up to a factor of 2, which changes a run's duration but
not its simulated time.
