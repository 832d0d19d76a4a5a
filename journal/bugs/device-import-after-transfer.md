# One transferred collar blocked the import of devices

## Symptom

An independent tester transferred a collar. `network-server import` of its former ranch then registered nothing.

## Cause

The device was still in the application, and no longer among the ranch's collars, so it counted as new.

## Fix

The refusal `other_ranch` lists the collars that this ranch has transferred, and the command repeats the registration
without them. Skipping every collar of another ranch was rejected, because the refusal also catches a wrong `--ranch`.

## Tests

`tests/reproductions/test_device_import_after_transfer.py`.
