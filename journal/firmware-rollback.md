# Detecting a rollback of the firmware

A collar that is rolled back to protocol 1 fails every move list. With reports of 11 bytes, both protocols use one format, so the backend took any failed
checksum for a rollback and erased the collar's capabilities. A mistyped key also fails a checksum, and the next move then left without its handover
(seeds 402114 and 597027 of the model-based test). Only the last option was built.

| Option | Assessment |
|---|---|
| Restore the capabilities when the key changes | A corrupt fragment fails a checksum too. |
| Send a fence body after two failures of one delivery | A collar repeats an old failure, and the warnings would still assume a handover. |
| Require a new session | A collar can keep its session through a reboot. |
| Require 72 minutes of idle reports without a protocol 2 report | A protocol 2 collar announces itself every 24 minutes, so about three announcements must be lost. |

The cost is that a collar which is rolled back while it sends only small reports can wait that long, and one backoff, for its next fence.

A new collar whose first announcements are lost looks the same (seed 5442015). Its pending moves with a handover therefore wait for the same evidence, or until they
are due. A stored contact also ends that wait, so that a takeover does not delay every protocol 1 collar with small reports.
