# A recipient was dropped from a destination without a failure

## Symptom

An independent tester saved destinations with a repeated `to=`, a domain with `ñ` and a mistyped second address. Each
got 200, and one mailbox never got an alert.

## Cause

Only what Apprise had kept was validated. Apprise drops input in three ways: it logs a warning, its query parser keeps
the last of repeated keys, and its address pattern skips what does not match.

## Fix

A URL is refused if Apprise warns while it reads it, if a recipient parameter is repeated, or if an entry of one is not
among the recipients. A migration makes the nodes read each saved URL again. One with such a defect gets an extra
recipient that fails with the cause, while its other recipients are served as before.

## Wrong guess

The first fix also refused deprecated options, which work, and a comma in a quoted name
(`test_working_apprise_option_refused.py`).

## Cost

A URL with an invalid option that Apprise would ignore is refused too.

## Tests

`tests/notifications/test_services.py` and `tests/reproductions/test_apprise_recipient_dropped.py`.
