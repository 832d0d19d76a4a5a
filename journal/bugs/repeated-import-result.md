# A repeated import reported no change and no warning

## Symptom

An independent tester dropped the response of `collars import`. The repetition called the row `unchanged`, and omitted
that its new fence crossed a road.

## Cause

The repetition compared the file with the ranch again, after the first attempt had saved it. The map import had a
special case that recovered the warnings, but not the statuses.

## Fix

Both imports store their response with the request's key, in their transaction, and a repetition returns it. The special
case is gone.

## Cost

The compressed response stays in the database until the keys of that time are pruned.

## Tests

`tests/api/test_reviews.py` and `tests/reproductions/test_import_retry_loses_warnings.py`.
