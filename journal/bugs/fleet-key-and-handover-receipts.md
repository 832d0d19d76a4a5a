# A node refused the right fleet key if all sampled receipts had a handover

## How it showed

A developer found that the node of `python -m benchmarks.long_proofs` exits with "CUESTA_FLEET_KEY is not the fleet key
of this data". Release 0.3.0 fails in the same way.

## Cause

The benchmark writes its history before any node has recorded the key's fingerprint. The first node then checks its key
against each collar's latest receipt. That check computed the tag of the bare fence, but a tag also covers the handover.
The first guess, that the benchmark's fixtures use another key, was wrong.

No release's nodes write such a database: 0.1.0 has no handovers, and later ones record the fingerprint at their start.

## Fix

The check tries each form of the assignment, as the verification of a new receipt does. It costs one more query, once.

## Test

`test_a_receipt_with_a_handover_identifies_the_key` in `tests/storage/test_keys.py`.
