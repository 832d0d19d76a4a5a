# A proof omitted a withdrawn version that a wrong clock can have activated

**Found by** the model-based test, with seed 41190080. A herd's proof stated a withdrawn version as possible, and the proof of its edit lacked it.

**Cause.** The next confirmed version showed a clock that was ahead. The edit's proof looked for such a confirmation only among moves with a later time than its
own, and so began its history too late. A period's proof had the same mistake: it loaded no withdrawn version with a time after the last receipt that it read.

**Fix.** The history starts at the first early confirmation of any later version. Each withdrawn version below an early one is loaded, whatever its time.

**Cost.** One more query for each proof. An edit's proof reads the first receipt of each move that was scheduled between its creation and its time.

**Tests.** `test_a_proof_has_a_withdrawn_move_that_a_clock_which_is_ahead_can_have_activated`, and the saved sequence.
