# An owner with a slow database link kept its ranches

An independent tester delayed one node's database link by 0.3 s each way. That node could neither load a release nor save an escape,
which need dozens of round trips within 5 s. Its probe needs one, so it passed, and the node kept its ranches.

The probe now also fails if the round trip exceeds 0.1 s and is ten times a serving peer's. The round trip is the shorter of a commit and
a read, because a slow disk delays only the first and a busy pool only the second. A node whose own event loop lags draws no conclusion.

The first version had only the absolute limit. With a database that is slow for everyone, the idle nodes would then have handed their
ranches to the one busy node. Counting failed loads was rejected too: one ranch whose load always fails would disable each node in turn.

`tests/reproductions/test_slow_database_link_blocks_release.py` shows it.
