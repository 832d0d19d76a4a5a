# Cues and pulses by day

## The problem

Reports of protocol 3 carry two cumulative counters, and the backend kept only their latest values, in the contact. Nobody could ask
how many pulses an animal had on a day. The answer has to stay right across lost, repeated and reordered reports, takeovers, restores,
replaced collars and changes of herd. It must also leave the idle report alone, whose cost limits the whole system.

A collar sends its counters three times after a pulse or a boot, hourly while it gets cues, and else every 8 hours. In the simulated week
that was 8,808 of 177,551 uplink webhooks, or 5%.

## How the counters reach the database

| Option | For | Against |
|---|---|---|
| In the contact, with a trigger | Inherits the contact's retries and lock | Each changed count takes the full upsert. An overtaken report is no contact, so its counts would wait for up to 8 hours, or be lost with a replaced collar. |
| Commit before the webhook's answer | An accepted count is never lost | A commit for 5% of the uplinks, to protect a value that the next report repeats |
| **A list in the reconciler, written each second** | The idle path has no new instruction. Overtaken reports count. | A crash loses up to a second. |

Only the third was built; the other two were judged from the code. The two columns were then dropped from the contact, so a changed count no longer makes
its contact differ. The two *states*, the pulse limit and no movement, stay in the contact. A lost write of those repairs itself, because the next
idle report's digest then disagrees, and their events are raised in the contact's transaction, once.

## What is stored

| Option | Size at 100,000 collars | Against |
|---|---|---|
| Every reading, with differences taken by each read | About 13 rows a collar and day, by the share above | Every read repeats the rules for resets, wraps and changes of animal. |
| The first and the last reading of each day | 1 row | The same, and an alert needs the difference at the time of the write. |
| **Each day's rise, and one row of counters for each collar** | 1 row of 156 bytes with its index: 5.7 GB a year | An older reading cannot refine a day afterwards. |

Only a higher report number is applied, in one transaction with the counters. So the days telescope to the collar's own count, a repeated batch
changes nothing, and a restore needs no code: its counters and days are from one snapshot. A row refers to a *period*, which already has the animal,
the herd and the ranch, so regroupings, replacements and transfers needed no code either.

A reading costs 55 µs of the node's CPU in batches of 100, and 145 µs with the database's time. At 5% of the uplinks that is 2.8 µs an uplink, and
0.6 µs for an animal without cues. Skipping the two repetitions after a pulse or a boot would save part of that, for a timestamp in every collar's state. It was not built.
In the warm-up of three million collars, those repetitions were 5.2 million updates of each table. Skipping them still seems wrong: if the collar changes its animal
between two of them, the next rise spans both animals, and nobody gets it.

A write first read all of a collar's periods, and now reads those since its stored reading. An unexpected error first dropped its whole batch, so that it could block no later one.
The batch's halves are now retried after the new readings, with at most eight failures a second. Bisecting at once would take 400 transactions for each batch in an error that affects all.

## What "unknown" means

A rise between 22:00 and 02:00 cannot be divided between the two days. Dividing it in proportion invents numbers, and fractions of a pulse.
Booking it on the second day and calling the first complete understates the first. So the rise goes to the day of its report, each day states the
exact span of its counts, and the rest of the first day is `unknown_s`. That makes every figure checkable against the collar.

It is conservative: in the simulated week, with coverage gaps of six hours, 9% of the time of collars with counts was unknown, and 43% of their days had over
an hour. A collar that is heard and sends no counts has probably had no cue, but the backend cannot tell that from a lost report. A bit in the idle
report's digest would close that gap, and was not worth a change of the protocol.

The first counts of a collar are given to its first animal, unless the pulse limit makes that impossible. Taking them as a baseline would hide the pulses
before the first heard report. Overstating by a few pulses of a factory test is the safer error.

## Wrong guesses

- An overtaken report whose timestamp was in the future was first dropped as undatable. The first test on real nodes lost its counts. Only an *old* timestamp is ambiguous.
- Delayed reports of a replaced collar were first ignored, as rare. Writing the checker showed that they are that collar's last word, so they now take the path of late receipts.
- A node whose clock was days ahead booked counts on days that no read returns. The correction of the clock now moves them to the present day.
- One SQL statement serves an animal, a herd and a ranch, with a limit of 4,000,000 days of animals. A month of one ranch of 100,000 then took 21.6 s, beyond the
  console's timeout. The limit is now 1,000,000, with a quick refusal. Sums for each herd and day would lift it, at the price of a second write path. No ranch is near that size.

## Alerts

`many_pulses` has a fixed threshold of 10 a day. One relative to the herd would be silent exactly when a bad fence hurts the whole herd.

The pulse limit is a constant of the protocol. The backend sends no settings, and a limit that a downlink can raise is a weaker guarantee.

A reboot restarts a collar's four hours without movement, so an animal that stays down is reported again: 15 events for 6 animals in the week, at half a reboot a day.
That was kept, since the animal is still there. Older collars cannot report it. Deriving it from their positions was not built: with GPS errors of 5 to 10 m, a resting
animal looks the same, and the threshold would need data from real herds.

Protocol 3 also reveals each crossing that ends between two reports, and each raises `animal_outside`. Filtering those from notifications would let a fence that leaks every
night go unnoticed, and P8 promises every escape. They are all still sent, but last and under "Animal back inside", so that they never give a message its title while
anything else is in it.

## Stolen collars

The path for late reports of retired collars could have recorded their positions, but it reads the database for each uplink, and an idle report's position needs the
fence and the area. A stolen collar is instead a retired one that stays loaded, as one that awaits a release already did. That took one flag.

## The simulated week

`cuesta simulate records`, seed 12: 96 collars, 177,551 uplink webhooks, 5,404 cues and 1,540 pulses, 10 replaced collars, 28 operations that change herds and four faults. The checker
found no violation on its first complete run, which alone proves little, so `tests/system/test_records.py` plants eight defects in a recorded history, and each is found.
Seed 13 with ChirpStack and seed 14 in US915 had no violation either. In the three runs, the 6, 9 and 9 downed animals whose collars reported that were exactly those with an alert.

`benchmarks/reconciler_replay.py`, run three times on the commits before and after the first change and at the same time, gave equal digests, and 232 to 262 µs against 215 to 258 µs
for The Things Stack. The machine was busy, so that only excludes a large cost.
