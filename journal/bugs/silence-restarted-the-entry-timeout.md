# A gap in a collar's reports suppressed `animal_not_entered`

**Found by** an independent tester. An animal that never reached its new fence had no event after four hours, because its collar was twice silent for 20 minutes.

**Cause.** The state counted as ended after 15 minutes of silence, so the next report restarted the two hours.

**Fix.** Silence keeps the state, and the event waits for a report that confirms it. If another fence becomes due meanwhile, the two hours do restart. Otherwise
the first report of that fence's walk would raise the event at once.

A reviewer then showed a false event: an 11-byte report after the silence does not say that a handover has ended. In a handover the event now waits for 30
minutes after a silence. An unfenced animal's event waits only for a report with a containment, because frequent gaps must not suppress it.

**Cost.** With 11-byte reports, the event can wait three reports for one with a containment. A handover's event needs 30 minutes without such a gap. Each pass has one more statement, and one index lookup for each silent collar in that state.

**Test.** `test_a_silence_only_defers_the_event_for_an_animal_that_has_not_entered`. The tester's script on real processes takes 8 minutes, and is not in the suite.
