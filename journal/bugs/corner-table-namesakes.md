# A corner table merged a hazard into a paddock of its name

## Symptom

An independent tester imported the paddock `Quarry` and the hazard `quarry`. One paddock was saved, around both.

## Cause

Rows were grouped by name alone.

## Fix

They are grouped by name and kind. An empty kind continues the previous one of that name.

## Wrong guess

The first fix grouped by any text of the column, and split a paddock whose corners had the kinds `post` and `tree`
(`test_corner_kind_column_splits_paddock.py`). The column now counts only if it has a known kind.

## Cost

None.

## Tests

`tests/reproductions/test_corner_table_merges_hazard_into_paddock.py`.
