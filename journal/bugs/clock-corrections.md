# A ranch's time stayed ahead after its clock was corrected

An independent tester set a single machine's clock a day ahead, entered an ear tag, and corrected the clock. For the next day, every
scheduled move was refused as past, or was due at once.

Each lock of a ranch raised its `plan_time`, and nothing lowered it. The owner's copy of that time, and the contacts' times, only rose too.

## Fix

When the database's clock steps back by over two minutes, and when a node first owns a ranch, the owner lowers the ranch's time as far as
the latest due move permits, and reloads the ranch. Doing that in `lock_ranch` would have been wrong, since receipts and prunes pass it
old times on purpose.

Periods and versions that are dated in the future must then move too, or later records would precede them. The first design always moved
them. A clock that wrongly steps *back* would then have falsified true history for good. So they move only if the node has seen the clock
step forward and return, by its monotonic clock. Otherwise the ranch's time stops at the latest such record. Edits, changes, receipts and
events always keep their times.

That memory ends with the process, so a later version took a clock inside a [recording gap](reports-lost-in-an-outage.md) as proof that
it had been ahead. An independent tester then rewrote true history with a wrong step back into an ordinary outage. Counting only the gaps
of forward steps would fail too, on a host that starts with an old time at every boot. The change was undone.

## Limits

An edit that took effect under the wrong clock holds the ranch's time there, because a due move stays due. A correction drops the last half second of contacts.

After a restart, a clock that was ahead equals one that is now behind. In the second history a move before the ranch's time is in the
past, and collars would make it at once. So both get 422, while immediate edits and releases work:
`test_no_animal_moves_early_whichever_time_was_wrong_before_a_restart`.

## Tests

`tests/plans/test_clock_corrections.py`, and `tests/reproductions/test_ranch_time_stays_ahead_after_clock_correction.py`.
