# Undo and cancellation ignored their body

## Symptom

An independent tester sent `{"dry_run": true}` and a stale `expected_version` in the body of an undo. Both were saved.

## Cause

FastAPI does not read the body of an operation that declares none. The mirror case existed too: only query parameters
that began with `dry` or `expect` were checked, so `POST edits?activate_at=...` moved the herd at once.

## Fix

The route class of every operation refuses each unknown query parameter of a write, and any field in the body of a write
that takes none. The list of prefixes is gone. An empty body, `{}` and `null` stay valid, because HTTP libraries send
them.

## Cost

A program that adds a query parameter of its own to a write gets 422.

## Tests

`tests/api/test_ignored_input.py` walks every write of the OpenAPI document.
`tests/reproductions/test_request_body_ignored.py` is the first case.
