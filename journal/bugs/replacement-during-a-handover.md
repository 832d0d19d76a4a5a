# Replacing a collar during a handover unfenced the animal without a warning

## How it showed

An independent tester replaced the collar of an animal that was still in the previous paddock. The new collar got only
the due fence.

## Cause

The assessment knew no position for the new collar, or that of its former animal.

## Fix

It uses the replaced collar's last position, and counts no fence of the new collar as entered. That gives
`animals_outside` and any `hazard_on_route`. The protocol cannot open a fence that a collar has never had.

## Test

`tests/plans/test_unfenced_warnings.py`, `test_replacement_warns_of_an_animal_that_only_a_handover_holds`.
