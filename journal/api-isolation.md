# Keeping API work away from webhooks

## Problem

The API and the webhooks shared one event loop, and the API's threads shared its GIL. `benchmarks/isolation.py` showed another
ranch's enqueue p99 at up to 3.6 s, where ChirpStack's default allows 0.1 s. 1,024 unauthenticated connections that stalled in
their body got 97% of webhooks refused.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Smaller batches and more threads | Every new route must be careful, and geometry holds the GIL anyway. |
| A second server on its own port | Every deployment changes, and pausing a node's pid would leave half of it answering. |
| Pass API connections to a child process | The same with a pause. nginx also sends webhooks and API requests over one connection. |
| The node relays ASGI messages to forked workers (chosen) | The port and the pid stay. A worker asks for a body, so it can refuse one unread. |

With one worker, a ranch's 1,000 hazards would still delay every other ranch's edits. Costs cannot be told from the path
alone, so a ranch keeps one of two workers while it has a request in progress. The price is that one ranch cannot use both:
five consoles read 75 pages in the time in which they read 100 before, with a collar that has more fields.

nginx's `limit_conn` counts a request from its headers on. Counting only authenticated requests would have put the token into
nginx's configuration, so a first location now reads the body, and a second one counts it.

## What the workers did not fix

Enqueue p99, one run each, on 8 cores of a 32-core machine.

| Load | With workers | Cause | After its fix |
|---|---|---|---|
| Three imports of 100,000 collars | 94 ms | The main process read and freed each ranch's rows at once. It now uses pages of 5,000. | 20 ms |
| 3,000 event streams | 8 ms | Wrong: nginx had refused 2,994 of them. Its map matches no regular expression against an empty value, so a GET counted as an upload. | 220 ms |
| The same | 220 ms | Probably the burst of connections, behind which a webhook's waited. nginx now spreads API requests at 1,000 a second. | 9 ms |
