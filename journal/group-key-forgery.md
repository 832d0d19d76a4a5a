# One stolen collar could give its group a fence

**Found by** the designer of group delivery, and listed by an independent tester as a breach of "a version assigned to it" under default settings.

**Cause.** A group checksum is a CMAC under a key that all members hold. Whoever extracts it from one collar, and transmits near the herd, can make up to
31 others enforce any fence or none, until the backend has noticed and sent the real one. The thief can repeat that until the collar is retired.

| Option | Cost | Assessment |
|---|---|---|
| A signature of 64 bytes in place of the checksum | On one ranch of `dawn` (430 collars, seed 1, bodies padded to that length), the p99 rose from 5.7 to 6.6 minutes, downlinks per collar from 0.16 to 0.28, and uplinks from 2.9 to 4.4. | It fits the radio, and is the right design for new firmware. It was measured, but not built. |
| A tag for each member | 128 bytes for each body, twice a signature | It needs new firmware too. |
| Keys that are disclosed one round later | 16 bytes and 30 s for each body | It needs new firmware, and makes safety depend on each collar's clock. |
| Send the last fragment by unicast | One downlink for each collar | No gain: a member still accepts a group checksum from anyone. |
| Authorize fewer versions | A new set-up for each edit | One version suffices for a false fence. |

No backend can protect a member with released firmware, which checks only the shared key. A signature also needs a second set-up fragment for the public key,
and a capability bit, of which none is free. So the existing fleet needed a default in any case.

**Fix.** `CUESTA_GROUP_DELIVERY` is now off by default, so no collar gets a shared key, and members are told to leave their groups. An operator whose collars
protect their keys turns it on.

**Cost.** Where groups worked, the dawn rollout takes 52 minutes instead of 6.3, and a release of the whole fleet 33.6 instead of 5.5. That is a real harm.
It lost because the promises allow a late fence and never a false one, because a delay is visible and has an estimate, and because a forged fence can
also override a release. Groups already needed the operator's work on the network server, so turning them on is one more step for those who want them.

**Tests.** `test_no_collar_gets_a_shared_key_by_default`. The forgery with groups turned on remains an expected failure in `tests/protocol/test_known_issues.py`.
