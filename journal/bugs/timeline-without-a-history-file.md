# `--timeline` was refused for the timeline on which a bucket began

An independent tester suspected this from the code, and a developer confirmed it on a mock bucket.

**Cause.** The command required the timeline's history file, which a bucket lacks if it was added after the last failover.

**Fix.** A base backup of that timeline suffices, as it already did for the recovery. It has no cost.

**Tests.** `test_timeline_with_a_base_backup_needs_no_history_file` and `test_timeline_without_its_history_file_restores`.
