# A dead node blocked a release for a minute

An independent tester cut a node off after the Parse message of a statement, in a transaction that held a ranch's lock. A release on
another node waited for 59 s.

PostgreSQL counts a session as active from Parse until Sync, so the idle timeout of 4 s did not apply. Only the transaction's timeout
did, which is 60 s for work of a ranch's size. The tester blamed the read that records due moves, but a release, a prune and a check
of foreign versions have the same timeout, so a shorter one for that read would have fixed a quarter of the bug. Letting only a
release end such a session would have left receipts and edits waiting.

Each node with a peer now ends, once a second, every session of the backend that has waited for its client within a statement for
longer than the idle timeout. Transactions without timeouts, such as a restore, are exempt. The cost is one read of
`pg_stat_activity` per node and second.

`test_a_node_that_fails_between_parse_and_bind_does_not_block_a_release` in `tests/server/test_cut_links.py` shows it.
