# A report was placed before its own predecessor

The model's seed 58000270 announced one escape twice. The network server's clock was a day ahead, so every report went
through the costs of `place_report`. During a backward step of the backend's clock, three reports from before the first
fence were replayed, and got estimated times around the escaped report 39:

| Counter | 38 | **40** | 2 | 1 | 39 | 3 |
|---|---|---|---|---|---|---|
| Report | escaped | **escaped, higher version** | replay | replay | escaped | replay |

The replays had already paid for two counter restarts between 38 and 39, so 40 was cheapest in front of them. The cause
is that costs could overrule a proof: `is_proven_later` says that 40 follows 39, and only the placement ignored it. An
escaped report is now bounded below by each escaped one of certain order that it is proven to follow. No cost changed.

## The first fix hid an escape

It bounded every report. The sequence and the tests of report order passed, and it was on the main branch for ten minutes.
`python -m tests.reconciler.escape_search --first-seed 7000000 --count 6000` then showed this:

| Placement | Hidden escapes | Divided | Merged | Without an event of its own |
|---|---|---|---|---|
| Release 0.4.2 | 0 | 2,795 | 422 | 40 |
| Bound on every report | **1** | 2,789 | 424 | 41 |
| Bound on escaped reports | 0 | 2,789 | 424 | 41 |

The last two rows include the change of the next section. Every divided and merged escape is marked as uncertain. In seed
7001481, a delayed inside report from before a counter reset had a counter just above the escape's and a later timestamp,
because the server's clock had stepped too. The costs had rightly put it in the past, and the bound made it the return.
Moving an escaped report later can only prolong an escape, so only those are bounded. The seed is now a test.

## A saved sequence that depended on latencies

One more query in a proof shifted the seeded latencies, and the saved sequence 55000232 announced an escape twice again.
Its delayed escaped report now arrived as `LATE`, and the rule that separates old reports from a continuing sequence
ignored that the owner had accepted all four counters in between. That rule now asks `is_next_report`, as its neighbour
did. Both logs are in `tests/reconciler/test_escape_log.py`, where no latency can hide them.
