# A former primary that was rewound from a recent copy never rejoined

A reviewer copied a standby again while the former primary was away, and let that standby become the primary. The returning machine
was rewound, and then asked twice a second for the segment of the fork, which the copy had never had. Nothing was lost.

**Cause.** The repair compared only the end of the local WAL with the primary's oldest segment, and a rewind copies the latest ones.

**Fix.** It also requests a copy if a segment between the last checkpoint and the primary's oldest one is missing, on the timeline
that the history requires. A disconnected standby reads two more small files in each check.

**Test.** `tests/cluster/test_wal_gaps.py`.
