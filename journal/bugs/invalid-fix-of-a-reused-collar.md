# A report without a fix hid a reused collar's escape

## Symptom

An independent tester found that a re-registered collar's real escape raised no event after one report without a fix.

## Cause

Its entry into the former fence was read from the latest containment, which that report replaced.

## Fix

After any unfenced period since the reuse, the entry counts as unknown, and the escape is kept as uncertain.

## Tests

`test_a_report_without_a_fix_hides_no_escape_of_a_reused_collar`.
