# A clock that stepped back twice rewrote true history

**Found by** an independent tester. A machine's clock went two hours back, was corrected, and went back again. Signed proofs of the time before then changed for good.

**Cause.** Any step back to an offset that the node had seen before counted as the end of a lead. A clock that alternates between two offsets returns to both.

**Fix.** `domain/clock_leads.py` accepts only the offset that has lasted longest, or the initial one after under 10 minutes. That alone fails for a node that
starts under the slow clock. So a ranch is also left unchanged if it has a future time that precedes all times of the supposed lead.

**Cost.** A lead that lasted over 10 minutes and most of a node's run is treated like one before a restart, and is not corrected.

**Tests.** `tests/storage/test_clock_leads.py` and `tests/reproductions/test_repeated_clock_step_rewrites_history.py`.
