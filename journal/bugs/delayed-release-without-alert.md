# A delayed release raised no `move_delayed`

**Found by** an independent tester. Behind a silent gateway, a move was announced as late after 15 minutes, and a release never was.

**Cause.** The check took the herd from the edit. A release and a pen have none, so they were skipped, also in `cuesta_delayed_herds`.

**Fix.** The herd comes from the waiting collars, and each delayed herd gets one event. One flag for the edit would not do: a herd whose
gateway fails later would go unnamed, and so seem to be released. The event log shows which herds have been announced.

**Cost.** Each check reads the ranch's cohorts. While a release or a pen is delayed and not yet overdue, it also scans the ranch's events.

**Tests.** `test_delayed_release_is_announced_once_for_each_herd` and `test_delayed_pen_is_announced_with_its_herd`.
