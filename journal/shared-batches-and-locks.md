# Shared batches and locked ranches

A node commits the receipts, escapes and contacts of all its ranches in shared batches. A review found that one locked row
stops such a batch. `tests/storage/test_ranch_isolation.py` reproduced it: with one collar and its ranch locked, another
ranch's receipt, storage loss, escape and contact all failed at the timeout of 5 s.

| Option | Outcome |
|---|---|
| A batch per ranch | Not built. It gives up the group commit across ranches. |
| `SKIP LOCKED` | Not built. A batch also locks ranches and event counters, and an upsert cannot skip a row. |
| A lock timeout of 50 ms, then batches per ranch | Chosen. It covers every lock, and the setting shares the round trip of `BEGIN`. |

Locked ranches take turns on one connection per kind of batch, so that an import into many ranches does not exhaust the pool.
A contact or escape batch has one more statement, for the shared lock that orders it with transfers. Neither cost was measured.
