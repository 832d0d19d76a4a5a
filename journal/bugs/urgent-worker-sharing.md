# One ranch's urgent edits made another's release fail

An independent tester kept 1,500 urgent edits of one ranch in progress. 17 of 20 releases of another ranch got 503, because all
urgent requests shared one worker and its four connections in order of arrival.

That worker now takes one urgent edit of a ranch, and three in all, so one connection is always left for releases. It takes four
releases of a ranch. Further urgent requests run on their ranch's ordinary worker, and keep their priority in the database. Refusing
them would have broken programs that pen many animals at once, and a fifth worker would have cost memory and connections on every
node. The cost is that concurrent urgent edits of one ranch share a worker with its other requests.

`test_urgent_edits_of_other_ranches_leave_a_connection_for_a_release` in `tests/server/test_isolation.py` shows it.
