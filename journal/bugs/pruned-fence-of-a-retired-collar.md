# A reused collar held an animal on a road without a warning

## How it showed

The model-based test found it with seed 12096028. A collar stored a move, was replaced, and activated the move unheard.
After a prune it was registered again, and its fence contained a road.

## Cause

Pruning deleted the versions of collars that had left service, so the assessment took the collar for empty. Keeping only
its confirmed version was not enough: this collar had confirmed none.

## Fix

Pruning keeps every version that such a collar can still hold, from its confirmed one to its departure, and deletes the
other collars' expired receipts for them. Lowering the cohort's threshold instead would have stopped all pruning of that
herd. The cost is the plan that each retired collar had.

## Test

`tests/model/sequences/reused-collar-after-prune-12096028.jsonl`.
