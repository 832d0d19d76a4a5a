# Late attempts of a request

## Problem

A request waits on a paused node, its repetition is refused by another, and the first node then saves it because the cause of the
refusal has gone. The farmer was told "refused", and the fence changes. nginx repeats edits by itself, so the farmer need not even
have seen a timeout. Only successes were stored under the idempotency key.

## Options

They were compared by reasoning.

| Option | Objection |
|---|---|
| A deadline from the node's receipt of the request | A paused node receives the request only when it resumes. |
| Store every refusal for ever | A repetition after 429 must work. |
| Refuse only attempts that were sent before the refused one | It needs a send time, which a client without the header lacks if the load balancer is paused too. |

The last two are combined. 404, 409, 413 and 422 are final, and need no clock. 429 refuses the attempts with the same or an earlier
`Attempt-Time`. Times of one client are compared only with each other, and a clock that steps back costs a further 429.

Many refusals arise before or outside the saving transaction, and the others roll it back. So the route class records the refusal
in a transaction of its own, in the row that a success inserts, before it answers. If that row says "applied", the handler runs
again and returns the saved result. If the refusal cannot be committed, the answer is 503.

The row is keyed by the key, path, query and body together, so a program that corrects a body and keeps its key still works.

## What the fix exposed

- The console reused a key after a refusal, which would now have been refused for ever.
- Ranch settings and notification destinations ignored the key. A late `PUT` could bring back a deleted destination.
- 401 and the 429 of an overloaded node are given without the database. The Python client now reports an unknown outcome if one
  follows an unanswered attempt.

## Attempts without a send time

A request that went directly to a paused node had no `Attempt-Time`, so the node stamped it when it resumed. It then counted as later than
the refused attempt, and fenced a herd that had been released meanwhile. Stamping it with the start of the pause would have fixed only
requests with a key and a recorded refusal. A resumed node now answers 503 to every write that it reads in the next second, unless the
header shows that the write is new. A stall too short to count as a pause is also shorter than any client's timeout.
