# A lower bound for rollout latency

**Problem.** The report's ideal latency pools a cell's gateways and has no loss. It is no bound: on a tenth of `dawn` it is
39.6 min, above what the capacity argument below allows. On `field` it is 8 min against a measured 44, which says nothing
about what a scheduler could gain.

Figures are p99 in minutes, from single in-process runs before the scheduler was retuned: a tenth of `dawn` (seed 1), and 8
of `field`'s 20 ranches (seed 6).

| | A tenth of dawn | Field | Field, no per-minute limit | The same, no bursts |
|---|---|---|---|---|
| Measured | 47.3 | 43.7 | 30.8 | 15.3 |
| Links alone, any gateway | 8.7 | 9.5 | 9.5 | 9.4 |
| With capacity: the bound | 36.5 | 9.5 | 9.5 | 9.4 |
| The server's gateway, better window, statistical margin | 36.5 | 17.2 | 18.3 | 9.5 |
| The server's gateway, RX1, no margin: the reference | 40.3 | 26.4 | not run | not run |

## Options

| Option | Outcome |
|---|---|
| A maximum flow over the links above a fixed margin | Not built. Any threshold is wrong: fading makes every link work sometimes. The program instead limits each gateway's deliveries to a herd by how often it hears that herd. |
| A variable per collar and gateway | Not built. One per edit and gateway needs 110 times fewer, and gives up only the differences in a herd's downlink loss. |
| A constraint per pair of arrival times | Not needed. All edits have the same time to finish, so order of arrival is optimal and one finish time per edit and gateway suffices. |
| Solving every cell at every step of the search | 2.0 s of CPU for 14 cells. Skipping a cell above a latency at which it was uncongested: 0.6 s. |

**Wrong guess.** We expected the bound to be close to the measured p99 on `field`. It is 4.6 times lower. A true bound has
to let the scheduler leave a link that is in a loss burst, because The Things Stack does pass over a busy gateway. No backend
can ask for that: the server answers through the strongest receiver, in RX1, so a burst costs 300 s per frame. The report
therefore also gives `server_routing_p99_s`, which keeps the server's choice and is a reference, not a bound.

The statistical margin also costs much where the tail is heavy. For about 2,000 assignments it turns p99 into p98, which
was 24.6 against 30.8 min in the third column.

## Why the server's choice is not part of the bound

ChirpStack never passes over a gateway, so its choice seemed to bind every scheduler. It does not provably: a gateway that is transmitting, or whose copy
of the uplink collides, is no candidate, and a scheduler causes both. We found no useful limit on that, so the bound is unchanged. In the
[surrogate](scheduling-by-cell.md#where-the-remaining-minutes-go), a free choice of gateway shortens the generated scenarios' p99 by 21%.

## The margin for luck with groups

With groups the bound fell to 0 or 10 s on some workloads. The collars of one edit can share a burst, so they are one sample, and the Poisson
margin treated every sample as if it had the size of the largest. Chernoff's bound now takes each batch at its own size. Within a batch it
assumes that all collars are late or none, which gives the highest moment generating function of any dependence. Seed 201, in process, shared-key groups, in seconds:

| Workload | Poisson margin | Chernoff | Measured p99 |
|---|---|---|---|
| A tenth of `dawn` | 215 | 230 | 349 |
| 4 ranches of `dawn` | 20 | 125 | 516 |
| A release of 14 ranches | 0 | 170 | 324 |
| The same, with `ranch_size_sigma = 1.5` | 0 | 145 | 463 |
| 4 ranches by unicast | 1,695 | 1,695 | 2,268 |

For 12 equal herds the exact value is known, 300 s times the twelfth root of 0.001, and a test holds the result within 15 s of it.

The bound took each collar's largest fragment count for a version. After a failed delta, that is the count of a body which a better scheduler need not
send. It now takes the smallest, and ignores the transfers that are only a checksum or a due notice.

Not repaired:

- An edit within two hours of the herd's previous one still gets about 10 s. A slow scheduler really can have those collars polling, so no shorter limit holds for every scheduler.
  Such a scheduler pays on the earlier edit, but only if the edits are further apart than the latency plus eight acknowledgements, which is over 20 minutes.
  The releases in mid-rollout are closer, and their untouched herds already give a bound of 4.2 minutes. So that argument was not built.
- A group member is granted a free fragment every few seconds, although a group frame takes 30 s and a quick unicast costs airtime. Charging either would add about a minute.
- The run's own time to the first report would be a tight bound, near 290 s. It depends on the burst times that this scheduler chose, so it is reported as a phase instead.
- Cells count as independent. A scheduler that gave every cell the same burst time could beat the bound of a simultaneous release by luck.

## Independent review

**Verdict: the bound does not hold for every scheduler.** It holds, as far as a second reader could find, for those that leave a collar idle until
it has an edit, and whose groups have independent burst times.

**A scheduler that beats it.** It sends each collar, during the warm-up, the first fragment of a transfer that it never completes. The collar then
reports every 30 s for up to 12 hours, and the real transfer replaces the false one. It needs no knowledge of the edit. One herd of 150 collars of protocol 1,
four gateways, no frame loss, no per-minute limit, 900 s of warm-up, in process, p99 in seconds:

| Seed | Bound | The tests' plain scheduler | With polling |
|---|---|---|---|
| 1 | 330 | 627 | 202 |
| 2 | 330 | 380 | 137 |
| 3 | 330 | 533 | 361 |

The manual had this as an assumption about collars, but it restricts the scheduler. It costs ten times the uplinks, so it is no use in production. A bound that
admitted it would lose the wait for the first report, which is nearly all of the bound with groups. So the figure stays, the manual states the restriction, and
a test that is expected to fail keeps the counterexample. The backend does not do this, so the published comparisons stand.

**A second gap, by calculation only.** Edits of one cell at different times count as independent samples. For the 12 herds above, edited 1 s apart, the bound is
about 170 s. A scheduler that gives them one burst time confirms all within 100 s in about a quarter of its runs, not in one of 1,000. It gains nothing on average, and
nothing once the edits are spread at random over several cycles, as in `dawn`.

Read without finding a gap: the uniform wait for the first report, which is optimistic for any jitter; the order of arrival in the linear program; the bursts that it
allows each limit; and the edits that it serves at no cost. The fragment count is a stated condition, not a proven minimum.

## The repair

Both gaps came from one assumption: that the wait for the first report is uniform and independent. A scheduler can change that wait, but only before the edit, because a collar listens only after its own uplink.
So the run now records each collar's real wait, and whether it was polling.

| Option | Outcome |
|---|---|
| Let every collar poll in the bound | Not built. It holds for all schedulers at once, but is a few seconds with groups, and so says nothing. |
| Only the run's own waits | Not built. With few edits, another run of the same scheduler could beat it. |
| The lower of two whole bounds, for uniform and for real waits | Built first. It solves the linear programs twice. |
| **The better of the two cases at each step of one search** | Kept. |

No scheduler can now beat the bound in its own report, and the counterexample's test passes. The bound of `dawn` with groups is still 4.8 minutes. It still does not bound a *different* scheduler that keeps all collars polling.

A second reader checked the argument, without running a scheduler, and found one gap of seconds: a fragment in a window that was open at the edit has a negative wait, not one of 0. That is fixed.
The Poisson margin of the capacity step remains an approximation.
