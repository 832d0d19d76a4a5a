# A redirected alert was recorded as delivered

## Symptom

An independent tester put a proxy that answers 301 in front of ntfy. The alert became a GET without a body, and counted
as delivered. So did a 500 with `optional=yes`.

## Cause

Apprise follows redirects by default, and `Apprise.notify` reports success for an optional service that failed.

## Fix

Redirects are off whatever the URL says, as for signed webhooks, and the service's own `notify` is called, which knows
no `optional`.

## Cost

A service behind a 307 or 308 now fails visibly, and needs its final URL.

## Tests

`tests/notifications/test_services.py` and `tests/reproductions/test_push_redirect_counts_as_delivery.py`.
