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
