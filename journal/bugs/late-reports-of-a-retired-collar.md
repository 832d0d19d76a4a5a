# A delayed receipt or escape of a replaced collar was discarded

## How it showed

An independent tester delayed a collar's receipt and escape until it had been replaced. Both webhooks got 204. No event
was raised, and the animal's proof had neither.

## Cause

No owner loads a retired collar, so its webhooks counted as those of an unknown device.

## Fix

The node that gets such a webhook commits its receipts before it answers, and its containment if the timestamp precedes
the retirement. Later positions are ignored, because a collar that is carried away leaves its fence.

Keeping retired collars loaded for a while was rejected: it puts a limit on "however late", and every count and group
would have had to exclude them. The cost is a batched transaction for each report of a retired collar.

This fix first raised [false escapes](false-escape-of-a-retired-collar.md) and
[ignored returns](return-before-a-retirement.md).

## Test

`tests/reproductions/test_late_reports_of_replaced_collar_dropped.py`.
