# A replayed report chose the wrong predecessor

## How it showed

The model-based test found it with seed 12124002. A collar in a transit fence got the destination without a handover.

## Cause

The first guess, a missed step, was wrong. A restamped replay of a day-old report was answered with the due move. The
collar accepts one predecessor and had activated two stored moves unheard, so the answer named the wrong one. It stayed
queued for the next real uplink.

## Fix

If the form depends on the active version, a report below the confirmed version gets the storage challenge first. The
next report shows the true version, or proves a loss. Preferring the latest possible predecessor would only have moved
the error to collars that missed it. After a real storage loss, such a collar's fence can come one exchange later.

## Test

`tests/model/sequences/replay-before-due-move-12124002.jsonl`.
