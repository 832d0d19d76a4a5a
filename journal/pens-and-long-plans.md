# Pens and long plans

## The problem

A collar's versions must rise with the times of its moves. A pen has a new version, so the collar cannot keep its herd's lower
versions for the moves after it. In 0.2.0 each pen with its own `until` therefore reissued the whole plan for a cohort of its own,
which never merged again: 288 pens on a plan of 365 moves made 106,062 version rows. With 731 pens, saving a plan of 120 moves
exceeded the transaction's timeout.

## Options

| Option | Result |
|---|---|
| Reissue the plan for the whole herd with each pen | Rejected unbuilt: one pen would cost downlinks to every collar |
| Share one set of later versions between pens | Impossible: each later pen has a higher version than that set |
| Give such cohorts versions for the next 32 moves, and extend them as moves become due | 731 pens made 24,489 rows. The plan took 5.3 to 7.5 s, with a timeout of 7.4 s |
| The same, with a budget of 2,048 versions per herd and at least 4 per cohort | Chosen. 731 pens made 8,026 rows, and the plan took 2.6 to 3.0 s |

The figures are from `benchmarks.many_pens` on a machine of 8 virtual cores.

A horizon of 32 exceeds what any collar stores, so delivery is unchanged for up to 64 cohorts in a herd. The guess that it would
also suffice for 731 was wrong, because a change of the plan still rewrites every cohort's horizon.

The extension runs in the transaction that makes a move due, so a schedule cannot run out, even if no node ran for months. All
cohorts of a herd get the same new versions. After one horizon their schedules are equal, and they merge.

## The cost

`GET` of an edit beyond a collar's horizon does not count that collar yet. The herd's plan counts it as `pending`.
