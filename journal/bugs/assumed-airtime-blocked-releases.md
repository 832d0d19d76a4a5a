# Assumed airtime blocked emergency releases

## Symptom

An independent tester found two regressions of [charging the worst case](../uncharged-frames.md). Behind The Things Stack
without its own enforcement, twelve joins blocked a release on three almost idle gateways. Behind ChirpStack, a restart
after 33 s of failed counter reads did the same.

## Cause

Both charge a worst case that nothing can refund. The events of The Things Stack name no gateway, so each frame was
charged to all. A node that stops saves its unread answers, which no successor can correct.

## Fix

A release that does not arrive is worse than an excess of airtime. The charges for the events of The Things Stack are
therefore removed, and that excess is a known issue again. True lengths alone would not do: twelve accepts still take 22
s of each gateway. The next attempt needs a durable class of assumed charges that a release may override.

Saved unread answers now take at most half of the free airtime. That covers the few seconds before a stop, and leaves
room after a long failure of the reads.

## Cost

If more than that was really sent, the gateway can exceed its duty cycle.

## Tests

`test_tts_worst_case_charges_block_release.py`, `test_restart_keeps_assumed_answers.py` and
`test_chirpstack_restart_erases_unread_answers.py` in `tests/reproductions`.

[A durable class of assumed charges](../assumed-airtime.md) has since replaced both measures.
