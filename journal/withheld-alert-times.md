# What an unassigned destination is told after someone has left

## Problem

Once someone has lost access, an unassigned destination may be theirs, or the only address of a farmer who has stayed. Up to
release 0.4.2 it got a message without content at each alert. Whoever read it learned when the ranch had an event: two escapes
after a revocation caused two messages. That was kept for a release, on the argument that silence would lose a present farmer's
alerts.

## Options

| Option | Problem |
|---|---|
| A message without content at each alert | It leaks the time of each alert, without end. |
| Silence | A farmer who has stayed does not learn that the alerts have stopped. |
| A daily reminder | It leaks nothing, but goes on for ever to someone who has left. |
| Require `person_id`, so that no destination is unassigned | It breaks every documented call, and old destinations remain. |
| One message when the withholding starts (chosen) | An escape reaches this address only after an owner has assigned it. |

The earlier argument had assumed that the first message must wait for an alert. Sent at the departure, it gives the farmer time to
act before an escape, and tells the one who has left nothing new. The revocation's dialog names the destination, the owners see a
banner, and the events are kept. The console cannot add an unassigned destination. The second cursor of each recipient became a flag.

The test is `tests/notifications/test_withheld_alerts.py`, which had been an expected failure.
