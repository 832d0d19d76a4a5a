# A replay from before the first fence divided an escape

**Found by** the model-based test, seed 25000161: one escape had two events.

**Cause.** A report of no fence between two escaped reports of different versions counted as a storage loss, after which the next escape is new.
The checks that recognise a replay applied only to inside reports. This one was from an ended session, and had a new timestamp.

**Fix.** A report from another session than both of its neighbours separates nothing. Neither does one without a version, if the escape's own counters
continue and it does not fit between them.

**Cost.** None known.

**Tests.** `tests/model/sequences/repeated-escape-event-25000161.jsonl`, and `test_a_replay_from_before_the_first_fence_divides_no_escape`.
