# A redirected alert was recorded as delivered

## Symptom

An independent tester put a proxy that answers 301 in front of ntfy. The alert became a GET without a body, and counted
as delivered. So did a 500 with `optional=yes`.

## Cause

Apprise follows redirects by default, and `Apprise.notify` reports success for an optional service that failed.

## Fix

A message follows only a 307 or 308, which keep its body, and the service's own `notify` is called, which knows no
`optional`.

## Wrong guess

Turning all redirects off stopped the alerts of services behind a 308, which had worked
(`test_preserving_redirect_stops_alerts.py`).

## Cost

The session class of `requests` is replaced in the process, because Apprise offers only all redirects or none.

## Tests

`tests/notifications/test_services.py` and `tests/reproductions/test_push_redirect_counts_as_delivery.py`.
