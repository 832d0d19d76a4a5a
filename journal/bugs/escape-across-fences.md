# An escape from the next fence raised no event, and a returned animal stayed escaped

**Found by** an independent tester, and by nine seeds of the model-based test, such as 12061031.

**Cause.** The log dropped every report of a collar that enforces nothing. So nothing separated an escape from the next fence, and a return that awaited its proof
never got one once a new fence was active. The contact had one column for the escape and for the latest report, so an escaped animal could not be unfenced too.

**Wrong guess.** That `not_entered` for a higher version should end the escape. A scheduled move would then clear the alarm of an animal on a road, and a collar
without a fix reports the same state.

**Fix.** These reports now enter the log. They end nothing by themselves. They prove an earlier return that is in sequence with them, and they separate escaped reports
of different versions. `contacts.reported_containment` gives `is_unfenced`, the unfenced incident and `animal_unfenced` during an escape.

A reviewer then showed a second event when the same fence was reissued and one report had no fix. Each report now has its fence's fingerprint, and one without a position
separates only different fences (`test_a_report_without_a_fix_separates_only_escapes_from_different_fences`).

**Cost.** One row for each such report during an escape. An escaped collar whose first fix after a handover is invalid raises one more event, marked as uncertain.

**Tests.** In `tests/storage/test_observations.py`, from `test_an_escape_from_the_next_fence_has_its_own_event` to `test_a_report_of_the_next_fence_does_not_prove_a_replay`.
