# The API limit outlasted the overload

## Symptom

An independent tester found that an idle node refused most ordinary reads for 30 s after an overload.

## Cause

One refusal kept the limit for that time, and the limit admits less than an ordinary load.

## Fix

In that time the limit applies only while several requests are running.

## Tests

`test_idle_workers_are_not_limited_after_an_overload`.
