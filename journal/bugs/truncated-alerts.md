# Escaping pushed events out of a message

## Symptom

An independent tester sent 60 escapes and a hazard to Rocket.Chat. The hazard was neither named nor counted.

## Cause

The message was fitted to the limit first. Apprise then escaped it for Markdown, and cut off the end.

## Fix

Each candidate text goes through Apprise's own conversion, with a `send` that only counts the parts, and the most
detailed one that is one part is sent. The real send splits instead of truncating, so that no text is lost if not even
the counts fit. Reserving a fixed share for escaping was rejected, because HTML can multiply a length by six.

## Cost

Each candidate that fits in bytes is converted once more.

## Tests

`tests/notifications/test_services.py` and `tests/reproductions/test_escaping_truncates_alerts.py`.
