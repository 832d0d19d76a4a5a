# A saved change was reported as a failure

## Symptom

An independent tester found two ways. After a proxy's own 500, or its 429 for a repetition, the client raised `ApiError`
for a saved edit. And `cuesta plan postpone` said only that the API was unavailable when a read after its write failed,
so the farmer postponed twice.

## Cause

The client listed the answers that leave an outcome open, and took every other for a refusal. The console had a shorter
copy of that list. The commands read the time zone after the write, only to print times.

## Fix

The list is inverted. Once a write may have been saved, only a refusal that the API records under the key decides it. A
5xx never does, and a web page is never a success, which also stops an export from writing the console's HTML. A command
prints times in UTC if it cannot read the time zone in 10 s, and any other failure after a write says that the change
was saved.

A later tester found that Ctrl-C during a write, and a `--proof` file that cannot be written, also left that unsaid. Both
now state the outcome. The tester's `cuesta release status` also suggested `start`, which releases without a question, so
that command suggests nothing.

## Cost

A write that gets the API's 500 raises `UnavailableError` instead of `ApiError`.

## Tests

`tests/client`, and `test_proxy_error_reported_as_refusal.py` and `test_saved_change_reported_as_failure.py` in
`tests/reproductions`.
