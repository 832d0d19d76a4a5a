# A restored release skipped a herd that was split meanwhile

**Found by** an independent tester, who undid a release, split a herd, and undid the undo. The new herd kept its fence, without a warning.

**Cause.** Only the herds in the undo's patch were released. The warnings about a colleague's suspended moves were computed and discarded.

**Fix.** The herds that were split after the undo are released too, and the warnings are returned. Taking every descendant would be wrong:
one that was split earlier had an undo of its own. The history of changes shows which herds already existed.

**Cost.** One query over the ranch's changes.

**Tests.** `test_restored_release_includes_only_the_herds_split_since_its_undo` and
`test_a_restored_release_suspends_a_colleagues_pen_only_after_a_review`.
