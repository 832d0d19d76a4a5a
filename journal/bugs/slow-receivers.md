# A slow receiver stopped the alerts of every ranch

## Symptom

An independent tester's proxy sent one byte of its answer every 5 s. No attempt ended or counted as a failure, each
expired lease started another, and at 32 the node sent nothing.

## Cause

A socket's timeout restarts with each byte. Apprise's timeout does not help either: it abandons the call in a pool of 32
threads that all services share.

## Fix

One mechanism serves both transports. Each send has its own thread, and the notifier waits 15 s for it. While an
abandoned send still runs, further attempts to that recipient fail at once, so a recipient holds at most one thread on
each node, and no slot.

## Cost

A thread is started for each message.

## Tests

`tests/notifications/test_services.py` and `tests/reproductions/test_slow_webhook_blocks_all_recipients.py`.
