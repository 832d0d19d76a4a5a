# A road that was recorded during a review was crossed without a question

## Symptom

An independent tester recorded a road while `cuesta move` waited for its answer. The move was saved across the road.
`collars import` did the same, and never showed the warning.

## Cause

The digest of a dry run covered the changes, but not the warnings. A preview without warnings was not even saved by its
digest.

## Fix

The digest has a further part for each code and severity, over its herds and hazards, and a command at a terminal
always sends it. Whole warnings were rejected: their counts and positions change with every report, so a large herd's
review would never stay valid. The parts are separate so that a change of risks does not blame the author of the herd's
latest change.

## Wrong guess

With one digest over all risks, the model-based test (seed 20000068) had a save refused because `animals_outside` had
disappeared since the dry run. A save now needs only that each of its parts was reviewed.

## Cost

A digest is longer. A review must also be repeated when one of several hazards of a warning has disappeared.

## Tests

`tests/api/test_reviews.py` and `tests/reproductions/test_confirmation_saves_unreviewed_hazard.py`.
