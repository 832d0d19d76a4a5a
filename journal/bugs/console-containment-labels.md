# Labels claimed more than the reports say

## Symptom

An independent tester found that "Still in the previous paddock" stood above rows with "Inside its fence", and counted
animals that had never left. A silent collar also read "Inside its fence", and one page gave two reasons for a wait.

## Cause

An open fence says nothing about the animal's position, and a report is about the fence that the collar has, at its
time. The list of collars does not know why a fragment is missing.

## Fix

The labels state only that: an earlier fence still applies, the animal is inside the last fence received, or it was
inside when last heard. Only the delivery trace names the reason for a missing fragment, and it does not await the
report of a collar with a fault.

## Tests

`tests/console/test_statements.py`.
