# Delays of delivery that remain

Each was known from the design or from a loosened test. None breaks a promise, because delivery may be delayed.

**Enqueues that miss their windows.** An item that is being written when its uplink comes may have been sent. In one history it was not. In the other it was, and the gateway's
acknowledgement was lost. No event, counter, log or statistic differs, so P7 needs the charge in both. `check` fails for the short RX1 delay that causes this. The SF12 case takes
361 minutes against the former limit of 300, and stays an expected failure. Exempting the gateways that ChirpStack cannot prefer changed nothing, and was dropped.

**A rollback during small reports.** A protocol 2 collar that has lost two announcements and failed a checksum sends the same reports. Taking it for rolled back would
[drop its handover](firmware-rollback.md), which P8 forbids. A release has no handover, and does not wait.

**Groups.** A new owner has not heard the earlier members of a burst, so they wait for the next one. Six configurations of US915, on both servers and at the slowest data rate,
all formed their groups. The one run without groups was not reproduced. No group is formed while no owner lasts for 330 s. `tests/reconciler/test_group_faults.py`
shows that the first case costs one cycle, and that unicast delivers in the second, as GRP3 says.

**A superseded fence can still be completed.** The Things Stack can only replace a whole queue, which [loses other services' items](shared-device-queue.md#the-repair-is-removed).
A gateway cannot recall a group frame. The fence was assigned to the collar, so P2 holds, and the herd is not `ready` until the newer one arrives.

**Three slow fragments in a database outage.** The manual promises that delivery continues through a failover, until the lease and the reserve are spent. Three SF12 fragments are a
quarter of what the gateway may send in an hour, and a collar that is left out gets its fragment at an uplink after the outage. A larger lease
would be lost in a crash, which looks the same when the lease is granted, and would then block a release for 11 minutes.

**A collar that has never reported** waits for the database, as the manual states. In one history, another node has just committed a change whose warnings assume that the
collar holds nothing. In the other it has not. The owner [cannot tell them apart](bugs/first-contacts-in-a-failover.md#collars-that-were-never-heard), and only waiting keeps P8 in both.
