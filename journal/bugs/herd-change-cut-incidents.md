# A change of herd cut a proof's incidents

An independent tester found it. Renaming a herd made two escapes of one. A change of herd in the middle of a silence of
31 minutes removed that silence.

**Cause.** Incidents were cut to periods, and a period stood for both the animal and its herd. Each part of a silence
was then compared with 30 minutes.

**Fix.** A period now has an `animal_span`, and incidents are cut only to that. A first ear tag extends the span of the
untagged period, but not the reverse, because the collar can have been a spare. Parts of a silence that exceed 30
minutes only together are all stated. A first attempt measured a silence against the collar's time in service. It gave a
new animal the last seconds of its predecessor's silence, which an existing test caught.

**Test.** `test_a_change_in_the_middle_of_a_silence_of_31_minutes_hides_nothing` in `tests/plans/test_proof_periods.py`.
