# Adding a corridor detached a move from its redrawn paddock

**Found by** an independent tester. After **Add a corridor**, `paddock_changed` disappeared, and `plan update` kept the former outline.

**Cause.** The console sends the move's outline. The backend found a paddock only if that still had the same name and outline.

**Fix.** A transit move's destination inherits the paddock of the move with the same time and fence, which it replaces. That costs one query.

**Test.** `test_a_transit_move_keeps_the_paddock_of_the_move_that_it_replaces`.
