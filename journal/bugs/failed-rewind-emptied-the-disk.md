# A rewind that could not connect left an empty disk

Since [the fix for interrupted copies](interrupted-standby-copy.md), a rewind works in a renamed directory. An independent tester read
that it stayed renamed after any failure, even if the new primary had died before the first byte. An intact disk then counted as
empty, when it could be the only other copy of a commit.

The script now renames the directory back if no file's name, size or change time differs. A dry run first would have doubled the
transfer, and left the same window before the real run. A half-rewound directory still counts as empty. The cost is one listing of the
files. The test is `test_failed_rewind_keeps_the_data_unless_it_has_changed_a_file`.
