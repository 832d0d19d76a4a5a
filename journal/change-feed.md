# The collars' change feed

## Problem

The console fetched every collar on each poll: 18 MB for 50,000. A collar's status depends on its row, its contact, its plan
and the time, and a ranch's `revision` covers only the plan.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| A sequence number for each ranch, raised by every writer | Receipts and contacts of many ranches commit in one transaction, which would then hold all of their counters. |
| An indexed column with the time or transaction of the last change | An index on it ends HOT updates of `contacts`, the most written table. Every writer must remember it. |
| A time in the cursor | It skips a transaction that commits after a later one. |
| PostgreSQL's own `xmin` of each row, against the horizon of the previous snapshot (chosen) | No migration, and no cost or duty for a writer. A poll still visits each of the ranch's rows in the database, but reads, converts and sends only the changed ones. |

A move that falls due rewrites its collars' rows before any read. Silence changes no row, so the cursor also holds a time.
A long write transaction anywhere on the server holds the horizon back, and polls then repeat what has changed since it began.
