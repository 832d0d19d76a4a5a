# A late webhook left an advance item uncharged

**Found by** seed 395 of the downlink simulation, the only failure of 10,000. Release 0.4.0 has it too.

**Cause.** An uplink narrows the charge of a waiting item to its own gateways and sub-bands. This uplink's webhook was 13 s late, and the item had been written meanwhile.
The next uplink took it, in another sub-band. Only the sent event charged that frame, so a lost event would have hidden it.

**Fix.** An item whose lifetime began after the uplink keeps its whole reservation. **Cost.** If it is not sent, that lasts an hour.

**Test.** `test_a_late_webhook_does_not_narrow_the_charge_of_an_item_that_is_newer_than_its_uplink`.
