# A disk from before a restore keeps etcd without a quorum

An independent tester restored the archive, cut the power of all hosts, and booted one from a snapshot that preceded the restore.
Writes did not resume. This is still open.

**Cause.** A restore creates a new etcd cluster with the same cluster id, whose terms start again. The old disk therefore seems to have
the longest log. It starts with one current member, whose id it lists as removed.

**Options.** Both were judged from the code, and neither was built.

| Option | Verdict |
|---|---|
| `deploy restore` writes a generation number on each host | Three empty machines restore without it, and a replaced machine lacks it. A current disk would then rank as old. |
| A random cluster token, and a majority of cluster ids at a cold start | It would work, but changes the exchange of positions and the creation of every cluster. |

Emptying that member's directory resumes the others with every commit, which the runbook says.

**Test.** `test_cold_start_with_one_disk_from_before_a_restore` in `tests/cluster/test_etcd_rejoin.py` is an expected failure, and checks that repair.
