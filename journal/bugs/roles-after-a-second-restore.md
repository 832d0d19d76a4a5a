# A second restore gave a demoted person the former role

An independent tester read that a restore ignores the replaced database's suspended rows, because they can be older than its backup.
They can also be newer: restore Tuesday's backup into an empty database, and then Monday's over it. An owner who had become a viewer
was offered for reinstatement as an owner, and a destination got back the URL that had been replaced.

The lower of both roles would have been wrong after a promotion, and says nothing of URLs. A restore already merges both access logs,
so their latest entry now decides. It costs three scans of that log. The test is `test_second_restore_keeps_the_later_role_and_url`,
and `tests/restores` changes roles at random.
