# A proof omitted an undone release that a retired collar enforced

## Symptom

The model-based test (seed 25000252) replaced a collar, released the ranch, undid the release and put the collar into
service again. The collar had activated the release, but its receipt was lost. The herd's proof did not list the release
as possibly enforced.

## Cause

Undoing a release withdraws its version from each retired collar. `load_intervals` selected withdrawn versions by their
activation time, which a release does not have. The sequence's two restores were suspected first, and are unrelated.

## Fix

`load_intervals` also loads each withdrawn version without an activation time. This costs one row for each retired
collar and undone release.

## Tests

`tests/model/sequences/proof-omits-undone-release-25000252.jsonl`.
