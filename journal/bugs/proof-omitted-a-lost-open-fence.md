# After a restore, a proof omitted a lost fence that was still open

**Found by** the model-based test, with seed 42000101. A collar confirmed a version from after a restore with a handover, which kept a lost fence open. Its
proof had neither that fence nor an `unknown_fence` period.

**Cause.** The period ended at the first such confirmation.

**Fix.** It also needs the first report of such a version with no open fence. Trusting a receipt without a handover was the first guess, and is wrong: a collar
ignores a move to its active fence, so a lost handover continues through it. Only a protocol 1 collar needs no such report.

**Cost.** The period lasts until the handover ends, and for a collar with 11-byte reports until its next status. If a protocol 1 collar gets newer firmware,
its earlier periods extend to that update.

**Tests.** `test_a_fence_is_unknown_after_a_restore_until_no_earlier_one_is_open`, and the saved sequence.
