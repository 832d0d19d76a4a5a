# A destination went to the wrong namesake

## Symptom

An independent tester added `ana-ruiz` on a ranch with Ana and Ana Ruiz. After her removal, Ana Ruiz still got every
alert.

## Cause

Only the whole id and its first word were compared with names.

## Fix

The longest name at the start of the id counts, also if that person has left. A migration makes the destinations that
went to a shorter name unassigned.

## Wrong guess

The migration first also unassigned destinations whose person someone had chosen
(`test_upgrade_withholds_assigned_destination.py`). The access log tells these apart.

## Cost

None.

## Tests

`tests/reproductions/test_destination_assigned_to_wrong_namesake.py`.
