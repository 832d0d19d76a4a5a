# Forecasting a dawn from the real fleet

**Problem.** The simulator took only synthetic fleets, so nobody could ask about their own ranch. The forecast has to run the real
reconciler, must not delay delivery, and must not add much to the cost of an uplink or the memory of a collar.

## What to observe

| Option | Outcome |
|---|---|
| A stored mean for each collar and gateway | Not built. It adds a write and several floats per reception, and tomorrow's paddock changes those links anyway. |
| Each collar's latest receptions, which the owner already has, as a sample of its herd | Chosen. A gateway that hears part of a herd hears its strongest part, so its mean is corrected as that of a truncated normal distribution. |
| Fading and loss bursts from all collars | Not built. 32 collars per ranch give 9,000 frames a day, and cost the others one dictionary lookup. |

Observed loss includes collisions, which the simulation adds again. A short run without link loss, measured by the same survey,
gives the share to subtract.

## Where it runs

A program of its own, with the scheduler class `SCHED_IDLE`, started by the bulk API worker. The in-process driver that tuned the
scheduler moved from `benchmarks/` into the simulator, so both use one copy. A node imports only the input types, and an import
rule keeps the simulator out of it.

## Results

`docs/performance.md` has the figures. The first run, on 10 ranches after 30 minutes of observation, had 8 of 9 within 20%, and
nothing was tuned afterwards.

Knowing only which herds move costs about 20 points: two herds that share a gateway take much longer if their farmers save at the
same minute, and that is unknown the day before. The median ratio stays at 1.01, so the forecast is not biased by it.

The check is partly circular: the next dawn comes from the same radio model as the forecast. It shows that the links, loss and
limits are recovered from webhooks, not that the model describes a real ranch.

## Unknown times

Given only the herds, 76% to 81% of ranches were within 20%, in process. Each of a cell's one to four runs drew random times, which adds their variance to that of the
real dawn. With evenly spaced times it was 88%, 84% and 84%, on other seeds and a real cluster. For the limit, the [surrogate](scheduling-by-cell.md) ran the cells of two
dawns 20 times each. The median of the other runs was within 20% for 99% of runs with fixed times, and for 87% with random ones.

## Every herd moving

The command's default, every herd of 140 ranches, had never been timed. It took 155 and 170 s on 8 cores. We expected the remedies to dominate, but simulating each once,
with a quarter fewer repeats, gave 154 and 156 s on another machine. Repeating a cell less often when many of its collars move gave 87 and 91 s on the first. The two changes
together cost accuracy: 82%, 83% and 82% on the same seeds.

## A million collars

One node used at most 8 processes, observed the whole fleet before it answered, and pickled all gateways again for each cell. Three cells of
`dawn` with every herd moving took 5.2 to 7.3 ms of CPU time a collar, without groups and without a late ranch. That is 7 minutes for a
million collars on 16 cores; at a load average of 100, it was 7.5 to 10.4 ms, or 10 minutes. So at first only the distribution changed.

| Option | Verdict |
|---|---|
| A table of parts, which nodes lease | It needs a poll on every node, and a place in backups. |
| The accepting worker sends each cell to a peer, as a call | Chosen. A peer that fails returns its cell. The forecast still ends with its coordinator. |

A CPU is identified by its machine's boot id and its index, so ten nodes on one machine start no more processes than one.

### The real runs

**That extrapolation was a wrong guess, and the target of 10 minutes is missed.** `benchmarks.load.fleet_forecast` ran twice on an idle machine, with 16 cores for the cluster.
The fleet's idle reports left the forecast 12 of them, or 7,200 s of CPU time for the target. The machine allowed no longer run.

| Commit | Stopped unfinished after | CPU time of the predictions |
|---|---|---|
| e69967e4 | 690 s | 8,312 s |
| 32a2c9e9, with muted collars | 700 s | 8,193 s |

A simulation's profile is flat, so we removed uplinks instead. Once it has been heard, a collar that awaits no fence is *muted*: its uplinks only occupy the air.
Groups and ChirpStack's accounting depend on idle reports, so they keep them.

| Variant | CPU time of a simulation | p50; p99, as a ratio to the full one |
|---|---|---|
| Muted only after the receipt | 0.8 times, in one cell | Not compared |
| Also muted before the edit (chosen) | 0.65 times, in 14 alternating pairs on four cells | 1.01; 1.00 over 42 ranches and seeds, with standard deviations of 0.03 and 0.05 |

A cell without a late ranch then takes 5 to 9 ms a collar at a load average of about 30. Two thirds of that are the uplinks of waiting collars.

**The second wrong guess** was that this would suffice, because a fleet of 12,000 had no late ranch. One of 30,000 did not finish in 330 s on four busy cores. Its 18 largest cells all had
late ranches, and took 49 to 84 ms a collar: each late ranch adds two simulations of the whole cell for gateway sites, and the cell one for planning ahead. At that rate, a million collars take one to two hours.

The cell that we inspected had a link loss of 32%, from 147 frames, although the load generator has no radio. The probable cause is that the overloaded warm-up refused webhooks, which the survey cannot
tell from lost frames. We do not know how many ranches were late in the large runs, because a forecast shows nothing until it ends. So they may overstate a real fleet's duration.

What remains to be done: a benchmark that waits until the survey has outweighed its warm-up, and a forecast that publishes the latencies first and simulates remedies only for the slowest ranches.
