# Another tenant's sensors blocked an idle gateway

**Found by** an independent tester, on a mock of ChirpStack. After 14 uplinks of another tenant's sensors at SF12, an emergency release reached no collar.

**Cause.** An uplink counts as answered until its device's counter is read. A tenant's key is refused that read, so each uplink cost 2.8 s for an hour.
The join accepts of such a device were never charged at all.

| Option | Assessment |
|---|---|
| Drop the charge after a refusal | It takes missing information for an idle gateway. |
| Read the gateway's frame log after each such uplink | By default it holds a few seconds of a busy gateway, and the gateway can be another tenant's too. |
| Cap these charges, and lift the cap by the gateway's statistics | Built. |

**Fix.** After a refusal, the charges of an unregistered device move to a separate sum, which counts up to half of the allowance. Beyond that, the node reads
the gateway's statistics every minute, and counts all that they do not rule out. Join accepts are charged at their worst. A registered collar, and any
other failed read, stay charged in full.

**Cost and limit.** Without statistics, a server that answers every such uplink and one that answers none look the same, so P4 and P7 cannot both hold
unconditionally. P7 then needs those answers to stay within half of the allowance, against the 4.5% that it assumes of an application without the webhook.
The sum is not durable, because the caps of successive owners would add up and block the gateway again.

**Correction.** A reviewer showed 45.0 s of 36 s after an ordinary edit, on a gateway without statistics. The cap now applies there only while a collar awaits an emergency release.
The fragments of that time can still exceed the limit. At other times they wait for statistics.

**Tests.** `test_a_device_that_the_key_cannot_read_leaves_airtime_only_for_a_release` and `test_unreadable_devices_fill_an_allowance_only_if_the_statistics_agree`.
