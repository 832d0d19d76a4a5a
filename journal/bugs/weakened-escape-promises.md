# Weakened promises about escapes and proofs

**Found by** a review of release 0.3.0, which listed each clause that was added to the manual after a failing run.

| Clause | State | Reason |
|---|---|---|
| A collar with 11-byte reports has no handover before it announces its capabilities. | Remains | Protocol 1 firmware sends the same reports, and cannot parse a handover. |
| Its animal counts as unfenced only once a position arrives. | Remains | A contained collar without a fix sends the same report. The proof has the `unfenced` period from the first one. |
| After a restore, a position relative to a lost fence changes only with a full report. | Remains | The origin of its offset is lost. |
| A return can succeed before it is committed. | Gone | See [the fix](return-lost-after-takeover.md). |
| An escape can raise a further event. | Narrower | Only with `is_uncertain`, which the property test checks. [Pairs of histories](../undecidable-order.md#what-remains) show why it remains. |
| A counter reset can be invisible. | Narrower | A restore no longer causes it. A crash does only if the lost uplink had an ordinary timestamp. |
| A return shows "a few reports later". | Narrower | One report later, or 18 minutes without downlinks. |
| Any escape may have ended earlier, or contain a return. | Gone | That now needs `is_uncertain`. |
| In an `unknown_fence` period, a proof can lack the enforced fence. | Remains | The restore has lost its geometry, and no report contains it. |
