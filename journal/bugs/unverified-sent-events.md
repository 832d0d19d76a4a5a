# Sent events without ids released no reservation

**Found by** the downlink simulation. Seeds 3488, 7327, 8757 and 9130 needed 3.5 hours, and their limit had been raised from three to four.

**Cause.** Behind The Things Stack without enforcement, a fragment is reserved at SF12 on every possible route. With a webhook filter that omits the ids and a clock
that is 0.6 s behind, each sent event seems to precede its write. It can then be another item's, so the reservation stayed for over an hour.

**Wrong guess.** That nothing tells the two cases apart. The queue does: if it has no item of the backend before the collar's next uplink, the fragment has left.

**Fix.** Such an event causes a listing at once, and an empty result within 5 s of the uplink releases the reservation. The limit is three hours for every configuration.

**Cost.** The listing that the next push needed anyway comes earlier, and is repeated if it fails or finds an item.

**Test.** `test_collars_converge_although_each_sent_event_seems_to_precede_its_write`. Of the seeds below 40,000, all 1,659 without enforcement and ids pass.
