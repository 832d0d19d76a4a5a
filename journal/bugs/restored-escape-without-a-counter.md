# A restored escape of an early release was announced again

`test_data_of_each_release` found this regression: an animal that was out in a backup of 0.1.0 or 0.2.0 got a second `animal_outside`.

## Cause

A restore had begun to mark each escape in progress as one whose return can be lost. Only the frame counters can then show that it
continues, and those releases stored none.

## Fix

Such an escape continues, with `is_uncertain`. If the animal did return and escape again in the lost period, it stays shown as escaped,
but gets no second event.

## Test

The backup cases of `tests/reproductions/test_data_of_each_release.py`.
