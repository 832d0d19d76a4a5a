# A release that an undo saved again waited for other work

**Found by** a developer, from reading the routes. Behind a stalled import, the undo of a release's undo got 503.

**Cause.** Its edit was urgent, but the priority of a transaction came from the route. `edits/{id}/undo` and `changes/{id}/undo` were
always preemptible, also when they reverted a release, and an overloaded node could refuse them.

**Fix.** These routes first read the kind of their target, and take the priority of `release` or `release/undo`. A node admits them in an
overload, since only the database shows what they do.

**Cost.** One more query for each such undo. They stay in their ranch's ordinary worker: in the urgent one, the undo of a long plan would
delay other ranches' releases.

**Tests.** `test_a_named_undo_or_redo_of_a_release_aborts_an_import`, and `tests/server/test_urgency.py`.
