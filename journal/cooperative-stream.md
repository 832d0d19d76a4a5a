# One stream of all ranches' events

## Problem

The staff need to follow all ranches and to resume without a gap. Each ranch numbers its events under its own counter, in commit
order. No such order exists across ranches.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One counter for all ranches | Every transaction with an event would hold it until its replicated commit, so one ranch's import would delay another's escapes. |
| A database sequence or a timestamp | A transaction can commit after one with a higher number, and a reader would skip its events. A test does exactly that. |
| Transaction ids, read below the snapshot's `xmin` | Any long write stops the whole stream, and the ids mean nothing after a restore. |
| A cursor with each ranch's number | It is tens of kilobytes for 2,400 ranches, too long for `Last-Event-ID`. |
| **Numbering committed events afterwards** | It writes each event twice, but outside the webhook path. |

Every node numbers the new events each second, and a reader does so first if any are left. Numbering 500,000 events took 8 to 11 s in
six runs. The indexes for the filters cover only numbered events, so appending an event updates one small extra index.
