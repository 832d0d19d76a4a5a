# Retiring a collar cancelled its undelivered release

## How it showed

An independent tester released a ranch and retired a missing animal's collar. The collar reported 15 times and kept its
fence.

## Cause

A collar has the release through its cohort, which it leaves when it is retired or replaced. Only collars that were
already retired got a version of their own.

## Fix

A retirement or a replacement assigns the release again, under a new version, while a herd is released and the collar
has not confirmed it. The cohort's version cannot be reused, because a scheduled move of the released herd can be above
it.

## Test

`tests/plans/test_changes_during_release.py`, `test_retirement_keeps_an_undelivered_release`.
