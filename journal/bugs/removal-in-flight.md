# Deleting a fragment in flight destroyed the next downlink

**Found by** an independent tester, on ChirpStack 4.20.2. A redraw came between the server's handing a fragment to the gateway and the gateway's acknowledgement. The collar
then discarded another service's next frame as a replay.

**Cause.** The backend deleted the superseded item at once. ChirpStack advances the frame counter only if the acknowledgement still finds its item.

**Fix.** An item is not deleted from 1.5 s before RX1 until its `txack` or its timeout. By then it has left, so deleting it could no longer stop it. The removal's retries follow.

**Cost.** None. With a shorter RX1 delay than the nodes assume, which `check` reports, the race remains. So it does for an item that a new owner inherits in that second.

**Test.** `test_superseded_item_is_not_deleted_while_its_acknowledgement_can_be_in_flight`.
