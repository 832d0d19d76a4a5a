# Keeping API requests from delaying webhooks

## Problem

The public API shares an event loop with the webhooks, whose enqueue deadline can be 100 ms. FastAPI reads, parses
and validates a body on that loop, and does the first two before it runs any dependency, including authentication.

## Authorization

| Option | Result |
|---|---|
| A dependency on each route | Not built: anyone could make a node parse 16 MiB, and a new route could omit the check. |
| A route class that authorizes by the `ranch_id` in the path, then reads a bounded body | Chosen. One test covers every operation of the OpenAPI document. |

Tokens are not cached. That costs one indexed query per request, and makes a revocation immediate on every node.

## Large bodies

The first guess was that a byte limit bounds the work. It does not: pydantic reports each unknown member as an error
of its own. The table gives the longest interval between two iterations of the loop during one registration, in
process CPU time. Each figure is one run on a shared 8-core machine, with Python's default collector thresholds.

| Body | Byte limit only | After the change | Change |
|---|---|---|---|
| 390,000 unknown members | 3,019 ms | 300 ms | One error for an object with more than 64 members |
| 4,000,000 empty objects | 382 ms | 32 ms | Count commas and brackets before parsing |
| 60,000 valid collars | 228 ms | 178 ms | Validate in a thread |

The thread gained less than expected, and together with the member check it raised that request's CPU time from 1.18 s
to 1.68 s. Parsing and garbage collection hold the interpreter lock in any thread. Only a separate process would remove
the rest; it was not built, because registering a whole cooperative in one request is a set-up step.

## Large ranches

On a whole node, the guess that parsing dominates was wrong. The longest stall came after the commit, when the ranch's
owner loaded the new collars. Registration, incremental loads and collar listings now work in batches of 1,000 rows.
A complete load is still applied at once, because a webhook must not find its collar missing.

The table gives the slowest `/healthz` response in milliseconds, polled every 2 ms from another process. Old and new code
alternated on three cores of a shared machine, whose load rose during the last run.

| Request, on one ranch | Before | After | Change |
|---|---|---|---|
| Import 5,000 collars, CSV | 48, 43, 46 | 33, 34, 112 | Batches |
| Import 60,000 collars, CSV | 565, 487, 357 | 70, 63, 67 | Batches |
| Register 60,000 collars, JSON | 331, 525, 355 | 86, 79, 160 | Batches; caching only keys cuts parsing from 64 to 48 ms |
| Export the status of 60,000 collars | 53, 59, 51 | 30, 39, 34 | A cursor |
| List 10,000 collars | 32, 40, 33 | 35, 35, 58 | The same cursor, with no gain |
| List 10,000 keys | 89, 92, 100 | 17, 7, 13 | Batches and a thread |
| Export 2,000 paddocks, GeoJSON | 105, 120, 67 | 30, 30, 78 | msgspec; `json.dumps` holds the interpreter lock longer |
| Import 2,000 paddocks | 29, 37, 24 | 41, 19, 37 | None |
| Import them again | 84, 63, 65 | 95, 26, 33 | None |
| List 2,000 paddocks | 45, 71, 47 | 42, 41, 35 | None |

The target of 30 ms is missed. Fetching a load's rows, parsing a JSON body and serializing a response are each still
one step. Batches also cost time: the 60,000-row CSV import took 5.4 to 6.9 s instead of 3.4 to 4.3 s.

The cause was quadratic work. Without statistics on the new ranch, each batch's two lookups scanned all collars inserted
so far: 3 ms at 10,000 and 12 ms at 50,000. They now run once, and only the insert and the Python work are batched. In
alternating runs on five shared cores, the import took 3.9, 4.0 and 3.6 s instead of 4.8, 4.4 and 4.1 s. The slowest
`/healthz` response was 51, 48 and 55 ms instead of 66, 37 and 41 ms.

## The estimate and idempotency

The same key and body must give the same response, but the completion estimate changes every second. Storing the first
estimate would need a second commit per edit, since the owner can estimate only a saved edit. So the 201 response is a
function of the immutable record alone, and `GET` has the estimate.

Checks that depend on the time, on positions or on a paddock can pass in one attempt and fail in its retry. Looking the
key up first would add a replicated read to every edit. The API looks it up only when such a check fails; otherwise
the edit's own transaction does.

## The client's abort at exit

Under load, a successful `cuesta paddocks import` ended with SIGABRT in `PyGILState_Release`. pyreqwest's native thread
was still inside `call_soon_threadsafe` when the interpreter was finalized. With that call slowed down, 6 of 6 runs aborted.

| Option | Result |
|---|---|
| `os._exit` in the command | Not built: it leaves users' scripts exposed. |
| The synchronous client in a thread pool | Not built: a thread per concurrent request in the simulator. |
| `close()` waits until no thread is inside that call | Chosen. 0 of 3 runs aborted, and a test fails without it. |
