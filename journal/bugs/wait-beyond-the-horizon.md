# Waiting succeeded without any receipt

## Symptom

An independent tester found that `cuesta move --timeout` exited 0 although no collar had stored the move. The herd had
over 32 planned moves, and all its animals were penned.

## Cause

A penned collar gets versions only for its next 32 moves. An edit's progress counted collars by their versions, so it
had none, or had them as superseded by the withdrawn versions.

## Fix

The progress of a pending edit also counts each collar whose plan has that move without a version, as the herd's plan
already did. Failing the wait for an empty total would have left the wrong counts, and a herd with some penned animals.

## Cost

Reading a pending edit also loads its herd's plan.

## Tests

`tests/reproductions/test_wait_succeeds_without_any_receipt.py`.
