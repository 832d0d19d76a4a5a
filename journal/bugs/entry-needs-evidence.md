# A report without a position counted an unfenced animal as having entered

## How it showed

An independent tester let an animal outside its fence send one small report or invalid fix. The next move lost
`animals_outside` and `hazard_on_route`.

## Cause

`has_entered` was true unless the very last report had both `not_entered` and a position.

## Fix

It needs evidence: a contained report, an open handover, an escape under the active version, or a last position inside.
After `not_entered`, that position must be from the active version.

Taking every `not_entered` as false was rejected: a contained collar reports it with each invalid fix, so most moves of
a large herd would have had a needless warning.

## Test

`tests/plans/test_unfenced_warnings.py`, `test_report_without_a_position_does_not_count_as_an_entry`, and the next test
for the needless warning.
