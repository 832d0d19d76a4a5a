# Members kept a retired group key

**Found by** an independent tester: under repeated takeovers, members still held the key after 816 s. In process, with a new owner every 450 s, they never lost it.

**Cause.** To save a downlink, one set-up both ended the old membership and began the new one. It waited for the new group, which is formed 630 s after an owner has
heard a collar without one. Each new owner began that wait again.

**Fix.** A collar that reports a group which the ranch no longer has gets the set-up that leaves it, at its next uplink that finds the gateway idle.

**Cost.** One more downlink for each member of a retired group. After a restore that is every member, so their set-ups take up to twice as long.

**Test.** `test_members_delete_a_retired_key_although_the_owner_keeps_changing`.
