# A returned animal stayed escaped while its challenge waited

**Found by** the independent promise check (returns shown up to 29 minutes late), and by a reader of `dispatcher.py`.

**Causes.** A return after a rejoin, a reset or a long loss needs the answer to a challenge. That used only idle airtime and an empty queue, so during
a rollout, or with a plan to store, the return waited for the rule of 18 minutes. And escaped reports did not count towards that rule, so a rejoin
early in a long escape still delayed its end.

**Fix.** The challenge for a return now takes one downlink of a busy gateway, and precedes the collar's own moves that are over an hour ahead. It never
precedes a release or a due fence, whose version proves the return anyway, and never discards a partial transfer. Challenges after a restore concern
the whole fleet, and still wait for idle airtime. Escaped reports in sequence now count towards the 18 minutes.

After a counter reset a collar stays ambiguous until it passes its former maximum, and each return shows one report later. That was kept: any of
those counters can be a replay (`tests/storage/test_undecidable_order.py`).

**Cost.** One downlink of 10 bytes for each inside report until the collar answers, also during a rollout.

**Tests.** `tests/reconciler/test_return_challenges.py` and `test_a_rejoin_during_a_long_escape_does_not_delay_its_end`.
