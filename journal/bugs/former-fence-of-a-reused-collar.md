# A review said "No fence" for a reused collar that had one

## How it showed

A review of the console found it in the replacement of a collar by a retired one.

## Cause

The change set gave every collar that enters service no earlier fence.

## Fix

Its `before` is the fence that the collar last confirmed, unless that is another ranch's. That fence is not due, so
replacing it by none needs no confirmation.

## Test

`tests/plans/test_unfenced_warnings.py`, `test_replacement_names_the_fence_that_a_reused_collar_still_has`.
