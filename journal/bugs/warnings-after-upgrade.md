# `animal_unfenced` was raised for a walk of which 0.2.0 had warned

Found by an independent tester, who upgraded while a herd walked to a distant paddock.

**Cause.** The event is suppressed by `announced_risks`, which its migration left empty.

**Fix.** Migration `0042_earlier_warnings` fills it from the warnings `animals_outside` and `no_handover` of the edits of all due and
pending moves. Marking every present unfenced period as checked would have been shorter, but would hide walks that had no warning.

**Test.** `test_warning_of_an_earlier_release_suppresses_the_unfenced_event` in `tests/plans/test_upgrade_repairs.py`.
