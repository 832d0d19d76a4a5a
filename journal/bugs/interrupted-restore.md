# Ctrl-C hid a completed restore

An independent tester read this in the code, and another showed it. The command waited 4 s after its commit, still showing "Restoring".
An interrupt then gave status 130 and no output, although the data had been replaced.

**Fix.** It prints the result first. The wait remains, because it gives the next restore a higher version ceiling, and an interrupt only
ends the wait.

**Test.** `test_interrupt_after_the_commit_does_not_hide_the_restore` in `tests/storage/test_backup.py`.
