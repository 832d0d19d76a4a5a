# A large map never loaded on a slow link

## Symptom

An independent tester imported 400 roads and limited Chromium to 200 kbit/s. The console said "The server cannot be
reached" for ever.

## Cause

Each request was aborted after 15 s although its body was arriving, and each poll started again.

## Fix

The timeout now measures the time without data. The [release](console-release-needed-reads.md) does not wait for the map
at all.

## Tests

`tests/console/test_connection.py`.
