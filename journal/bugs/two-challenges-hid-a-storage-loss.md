# Two challenges hid a storage loss for good

**Found by** the model-based test, seed 30001207. A collar with 11-byte reports lost its storage during an escape. After 16 hours it had no
fence, and was shown as `synced`.

**Cause.** Its report of no fence could be a loss or the escape's end, so it got the storage challenge and the liveness challenge in turn.
Each answer replaced the other, and filled the small report. The active section that proves the loss never followed.

**Fix.** A collar that may have lost its storage gets no liveness challenge. The storage challenge already shows that it is live.

**Cost.** After a replay of a lower version, the liveness challenge waits for the next report that has the active version.

**Test.** `tests/model/sequences/two-challenges-30001207.jsonl`.
