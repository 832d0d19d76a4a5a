# Different webhooks had one id

## Symptom

An independent tester found that all withheld alerts of a ranch had one `webhook-id`, so a receiver that drops known ids
saw only the first.

## Cause

The id was the hash of the body, which is constant without events.

## Fix

A request without events has a random id.

## Cost

A receiver cannot recognize the repetition of such a request.

## Tests

`tests/notifications/test_recipients.py`.
