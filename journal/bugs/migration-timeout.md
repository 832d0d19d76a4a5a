# A large database never migrated

Found by an independent tester, with 6 million events in a database of 0.2.0. Every old node had stopped, and the new one aborted the
migration after 60 s, again and again.

**Cause.** The migration had the timeout of a transaction on one ranch, but `0017_event_stream` rewrites every event.

**Fix.** A migration has no timeout, except for an idle session, which still releases the locks of a paused node. `cuesta cluster up`
had the same mistake in its 150 s wait for a node, and now migrates before it starts the nodes. A released migration cannot be edited,
so it is no faster.

**Test.** `test_only_an_idle_migration_times_out` in `tests/storage/test_migrations.py`.
