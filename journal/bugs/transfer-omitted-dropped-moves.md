# A transfer's output omitted the former ranch

## Symptom

An independent tester saw `collars transfer` say that a fenced collar had no fence, and omit its pending move.

## Cause

The command printed only the new ranch's change set.

## Fix

It prints the moves that the former ranch drops, and only the fence that the collar gets.

## Tests

`tests/api/test_command_warnings.py`.
