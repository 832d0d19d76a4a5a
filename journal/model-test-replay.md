# Replaying the model-based test exactly

## Problem

The test ran against a local cluster in real time. Two of its ten open failures passed when replayed, and minimization often lost a
failure. The node saved contacts every half second of the wall clock, drew group phases and ids from the system, and shared its
database with earlier sequences. The database's clock was not the simulated one either, so a check of restores had been removed.
Eight cores ran 7,800 operations in five minutes.

## Options

| Option | Result |
|---|---|
| Wait for the node's batches after every step | Not built. It would hide the races, such as a road that is recorded before a contact is saved. |
| Replace the periodic tasks by steps that call them | Not built. The test would depend on the node's internals, and no task could run in the middle of a request. |
| Fake the database, as the downlink simulation does | Not built. Much of what the test checks is SQL. |
| Run the real node and the real database in virtual time | Chosen. |

Each statement, call of the queue API and piece of threaded work first waits for a seeded latency. The clock then stands still until it has
ended, so only one is in progress at a time. A statement that waits for a lock releases the clock, which the test learns from
`pg_blocking_pids`. `SetTiming` draws the mean latency, from 0.1 to 8 ms, and `RunPeriodicTasks` draws idle periods. Each sequence has a
new database, whose `now()` and random ids come from a schema that precedes the built-in one.

The sequences no longer pass through the HTTP server or the API's worker processes, and uploads are parsed without a subprocess. Other tests cover these.
One test of alerts still runs a sequence on a local cluster.

A replay is exact only on the same commit. A change in the number of statements shifts all later latencies, so a failure that needs a narrow
race can then pass without being fixed.

## Speed

| Change | Effect |
|---|---|
| One process in virtual time | No sleeps remained, but a sequence still took 11 to 12 s of processor time on a busy machine |
| Generic query plans, one API application for all sequences, and no round trip to collect notifications | 9.5 s |
| Cached geometry in the checker, no replication barrier, and no iteration of the loop for an uncontended latency | 6.5 s, on a less busy machine. The checker's geometry had been 15% of the Python time |
| `TCP_NODELAY` on the simulated queue API | From 10.5 to 5.7 s of real time. The processors had been idle for 45% of it |

Eight cores now run about 22,000 operations in five minutes. The remaining time is the backend's own: about 7,000 statements per sequence, with no
dominant one. Preparing them on new connections takes about 1 s, which is the price of a new database.

## Wrong guesses

- Two timers of one time were assumed to expire in the order of their creation. asyncio's heap does not ensure that, and two runs of one seed
  diverged after 2,447 statements and requests.
- The slow runs were first blamed on the busy machine. The cause was Nagle's algorithm, which held each response body for 40 ms.
- A virtual clock can return the same value twice, which a real one does not. The node divided by such a difference.
