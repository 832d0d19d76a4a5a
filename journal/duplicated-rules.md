# Rules with several homes, and names

## Problem

A review of release 0.4.2 found few copied lines, but four rules that were written more than once, and names and comments that said nothing.

## Rules

| Rule | Decision |
|---|---|
| The 300 s report interval, its jitter and the shortest interval, restated by a dozen constants | `protocol/intervals.py` has them, and the constants are expressions with the same values. The simulator, the checker, the conformance test and the load generator keep their own, because a shared wrong value would hide itself. |
| Halving a batch after a lock timeout, for receipts and for contacts | They share `halve_ranch_ids`. The loops stay apart: a receipt has a waiting webhook and is retried for its ranch alone, while a contact just stays in memory until the next write. |
| Which fields make a contact urgent: a tuple in `UnsavedContacts`, beside the SQL that derives a status | Both stay. The tuple decides only when a contact is written, and is built from the owner's fields, which are not the columns. A missing field delays a status until the next routine write. |
| Merging a report, in the owner and in the upsert | Both stay. Two owners can write one collar during a partition, so the database must order their reports by itself. |

No test compares the tuple with the SQL's columns. `test_routine_uplinks.py` and `test_routine_contacts.py` compare only each side's short path with its full one.

## Names

About 570 comprehensions in `src/` named their variable `each`. A script took the singular of the iterated name, unless the comprehension or its function already used that.
It named two thirds, and one of those wrongly, as `hypothesi`. The others got a name from a table. Tests keep `each`.

The simulator's `stream: Random` became `random_generator`. A rename of tokens missed one name in a `__slots__` string, which mypy found.
Over 400 comments lost an opening "This is" or "These are". Those that continue an earlier sentence keep it.

The SQL functions `find_namesake` and `list_namesakes` keep their names, because released migrations define them. "Owner", "destination", "release" and "report" still have two meanings each, which the
[glossary](../docs/reference/README.md#glossary) states: three of them are names in the API.
