# A ranch could keep more gateways than its limit

## Symptom

`test_a_ranch_keeps_a_limited_number_of_gateways` timed out once on a busy machine.

## Cause

The logs show nothing, so this is inferred from the code. Stored links were deleted only while the node had too many in
memory. If it trimmed its memory before it had written the newest links, the write exceeded the limit, and nothing
deleted again.

## Fix

Each write of new links is followed by the deletion, for a ranch that has heard more than the limit.

## Cost

One statement, for such ranches only.

## Tests

`test_links_that_are_written_after_the_node_has_trimmed_its_own_are_limited`.
