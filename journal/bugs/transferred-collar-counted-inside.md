# A transferred collar 2 km away counted as inside

## How it showed

An independent tester transferred a collar between two ranches whose fences both had version 1. It still enforced the
former ranch's fence, and was in `inside_count`.

## Cause

The reported version was looked up by its number in the new ranch.

## Fix

A version counts only if this ranch assigned it to this collar. A confirmed version of the collar's present cohort needs
no lookup, which covers nearly all collars.

## Test

`tests/plans/test_animal_counts.py`, `test_transferred_collar_is_not_inside_a_fence_with_the_same_version_number`.
