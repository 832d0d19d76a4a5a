# Urgent changes preempt bulk work

## Problem

An import is one transaction that holds its ranch's lock. With 100,000 rows on an overloaded machine, an emergency release got 503
for 18 s. Reading the code showed more waits of the same kind: a whole plan decides its handovers under that lock, and
pruning deletes edits under it; a read that finds a due move needs the lock; and a release shared its worker, its connection pool, the
ranch's limit of 4,096 requests and nginx's rate limit with all other requests.

## Options

They were compared by reasoning, and only the last was built.

| Option | Objection |
|---|---|
| Let the release wait longer | That was the previous state. nginx gives up on a node after 6 s. |
| Import in batches | An import is promised to be atomic. |
| The bulk transaction polls for urgent waiters, and rolls itself back | It cannot poll during a long statement, or while its process is busy or paused. |
| Advisory locks that mark bulk and urgent work | They cover only the ranch's lock, and not the rows that pruning deletes without it. |
| The urgent transaction terminates the sessions that `pg_blocking_pids` names | The victim learns only that its session ended while the server still works. |

A transaction declares itself preemptible in its `BEGIN` round trip, through `application_name`. Restores, migrations and receipts
are not preemptible. The grace period of 0.2 s spares ordinary edits.

For capacity, urgent requests have a fourth worker. The node finds `"urgent": true` in an edit's body with a regular expression,
because a wrong match only selects another worker. The worker's connections raised `max_connections` from 400 to 500.

## Result

One node, load average 20 on 8 cores, during an import of 100,000 rows:

| Releases | Answer | The import |
|---|---|---|
| One each second, 10 in all | 201 within 0.2 s | 503 `preempted` after 11.5 s, nothing saved |
| One each 7 s, 3 in all | 201 within 0.3 s | The same after 14.6 s |

An import therefore needs a gap between urgent changes that is as long as its transaction. That is the intended priority.
