# Prune changed answers about the present

An independent tester saw the first two cases once, and read the third in the code.

| Case | Cause | Fix |
|---|---|---|
| A due edit's `previous_geometry` became null | It was read from the edit's first version, which expires after a reissue | Prune copies it into the edit |
| A retired collar that returned got neither `fence_removed` nor `unfenced_walk` | Its active version was deleted, and a missing version counts as no fence | Prune keeps that version and its receipt for this collar alone |
| An interrupted prune could delete incidents that a former ranch's proofs still covered | They are selected by the collar's present ranch | They are deleted after every ranch has recorded the cutoff |

Keeping a retired collar's version for its whole cohort was rejected, because each retirement would keep a herd's receipts for ever.

**Cost.** A version, an edit and a receipt for each retired collar.

**Tests.** The `test_pruning_keeps_` tests of `tests/plans/test_maintenance.py`.
