# The CPU time of API requests

## Problem

In a tenfold burst on three cores of a slow virtual machine, the API workers took 0.7 cores, all database sessions 0.7, the ingress 0.9 and the
nodes' main processes 0.4. The cluster ran about 80 reads and 8 writes a second, and answered 226 uplinks. That run started at the full rate and had
`pg_stat_statements`. **The cost per request was attributed, and not reduced.**

## Attribution

These are milliseconds of CPU time per request, from one run of `python -m benchmarks.load.api_costs` on a shared 8-core machine.

| Request | Worker | Node | Database sessions | Replication |
|---|---|---|---|---|
| One without the database | 0.5 | 0.4 | 0.1 | 0 |
| A collar | 3.5 | 1.2 | 2.1 | 1.9 |
| A collar, with a stored token | 4.4 | 1.3 | 3.4 | 3.5 |
| An edit's progress | 4.8 | 1.6 | 3.4 | 2.1 |
| An edit of 110 collars | 22.3 | 10.4 | 17.9 | 7.4 |

A read has six to eight round trips, including its barrier. In a profile of the workers, sending statements took over a third of the time and
routing 7%, and no function of ours stood out. Joining two queries would save one of those round trips, and was not built.

The load benchmarks use the administrator's token. A stored token needs a lookup with a second barrier, which makes a collar's read 44% more
expensive. Sharing the request's own barrier would save about half of that, but every response would need a proof that it has passed one.

## Emergency releases in a burst

The client's time for all releases of a `burst` run was 9.8 s on one machine and 13.1 s on another. Their transactions took 2.7 and 3.6 s. The wait for
the owner's load, after the commit, took 4.9 and 6.0 s. Its timeout of 0.25 s runs on the node's overloaded event loop, and one wait took 2.8 s.

| One `burst` run on each of two machines | Slowest release, s | Total wait for the owner, s | Uplinks answered per second |
|---|---|---|---|
| With the wait | 0.86, 2.48 | 4.9, 6.0 | 1,686, 352 |
| An overloaded node skips the wait | 0.98, 1.07 | 1.8, 2.8 | 934, 465 |
| The same, with interactive workers at niceness 8 | 1.80, 1.30 | 3.1, 2.5 | 1,382, 901 |

The machines' speed changed between the runs, so the last column shows only that all six missed the target of 2,200. The niceness was not kept, because it
raised the p99 of edits from 2 and 9 s to 9 and 17 s.
