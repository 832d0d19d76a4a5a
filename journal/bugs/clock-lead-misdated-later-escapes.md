# After a clock had been ahead, later escapes were dated in the future

**Found by** an independent tester. A machine's clock was two hours ahead for 11 s. A later escape was missing from the proof, which stated a silence instead.

**Cause.** Each report gets a time after that of the previous one, which the uplink order holds. [The correction](clock-corrections.md) changed neither that order,
nor the log of escapes, nor the silence that the step forward had produced.

**Fix.** It now corrects all three in its transaction. Correcting only the order would have put a return before its escape in the log.

A reviewer found that a lead which lasted longer than its size gave all future reports the same time, which lost their order and raised a further event.
They now keep their order within the last 0.1 s, so such an escape has almost no duration.

**Cost.** The correction rewrites each contact of the ranch. An escape whose times change is uncertain.

**Open.** After a restart, the future time can be the right one, so such reports keep it. While it is in the future, a proof
[states them as uncertain](../animal-keys.md#records-in-the-future). Afterwards it shows a silence, and then the escape at its wrong time.

The records then equal those of a collar that really was silent, on a host whose clock was briefly behind after a boot. Storing the doubt when the node
sees the future times would cover both histories, but a host that boots with an old time would make all its true history unknown for good. The
[attempt with recording gaps](clock-corrections.md#fix) failed in that way. `tests/plans/test_proof_clocks.py` has the expected failure.

**Tests.** `tests/storage/test_clock_leads.py` and `tests/reproductions/test_clock_ahead_falsifies_later_proofs.py`.
