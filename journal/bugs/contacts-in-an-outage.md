# A database outage made proofs false

An independent tester paused PostgreSQL while collars reported, and every webhook got 204. One proof then lacked an unfenced period.
After a pause of 31 minutes, others stated 30 accepted reports as silence. A reader of the code also saw that a complete reload could
overwrite an unwritten escape.

## Cause

The database derives these periods from the sequence of contacts that it gets, and a node kept only each collar's latest contact.

## Fix

While no write completes, a separate task moves the contacts into a backlog for each collar, which is later written in order. A contact
is dropped only if its neighbours show the same state, are at most 30 minutes apart, and include its escape reports. The task is separate
because a write to a paused database hangs for 5 s, and the tester's unfenced period was hardly longer. The commit of an escape first
writes its collar's backlog, since the database ignores a contact that is older than the stored one.

Answering 503 to every report in an outage would have been simpler. But The Things Stack does not repeat webhooks by default, so the
proofs would have been as false.

## Cost and limits

An outage keeps two or three contacts per collar and hour. At 500,000, a node refuses webhooks. The backlog is in memory, so it is lost
if the node is stopped or killed during the outage, and ignored if another owner has written newer contacts first.

## Test

`test_an_outage_drops_no_unfenced_period_and_creates_no_silence` in `tests/server/test_contact_writes.py`.
