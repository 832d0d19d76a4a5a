# Positions and escapes have no tag

**Found by** the simulator's forged reports, and listed by an independent tester: a report that was altered without the collar key changes the shown containment.

| Under default settings | Can |
|---|---|
| A transmitter without keys | Jam or replay. The network server refuses any other frame by its MIC, and a replay ends no escape. |
| Any farmer, viewer or administrator of the API | Nothing: a webhook with such a token gets 401. |
| Whoever extracts one collar's LoRaWAN keys | Falsify that collar's reports. The collar key is in the same flash, so a tag would not help. |
| The network server, or a holder of the webhook token | Falsify any collar's position, battery, escape and return, but no fence and no receipt. |

Only the last row would gain from a tag. That party is the cooperative's own operator, and the network server can hide an escape anyway by dropping its
reports. No promise says that a report is authentic, and a proof says that it is not. A tag would add 4 bytes to each report of about 7, and need new firmware.

**Decision.** The protocol is unchanged. `docs/reference/proof.md` now names who can send a report. An expected failure in
`tests/plans/test_known_issues.py` shows the limit, and `test_a_bad_request_is_refused_with_its_cause` shows the 401.
