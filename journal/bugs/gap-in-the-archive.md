# A restore took a gap in the archive for its end

An independent tester read that `restore_command` reports every missing file alike. With one segment deleted from the bucket, a
restore succeeded without any later edit, and said nothing. A missing timeline history had the same effect.

Only a listing can tell a gap from the end, so `cuesta deploy restore` and the bootstrap now check it first, and name the missing file.
A warning would not do, because an automatic restore has no reader, and the file may still exist on an old disk or in a former bucket.
`--allow-gap` accepts the loss. `--time` could not serve for that, because it needs a later commit before the gap.

The primary's periodic check had a related mistake: it accepted the former timeline's segment at a fork in place of the new one's.

The cost is one listing, and an operator's decision where a restore used to proceed. The tests are
`test_gap_in_the_wal_ends_a_restore_only_with_consent` and `test_restore_names_the_file_that_it_needs_to_reach_the_latest_timeline`.
