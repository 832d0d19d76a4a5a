# A herd's history showed other herds

## Symptom

An independent tester found that after a release a herd's history listed every herd's fences, and called postponed moves
dropped.

## Cause

A change has the entries of all its herds, and the page showed them all.

## Fix

The page shows the entries of its herd, and pairs dropped and added moves as the review does. Comparing with the herd's
present id fails after a rename, so a change now stores the ids of its time. Changes of earlier releases use the present
id.

## Tests

`tests/console/test_statements.py`.
