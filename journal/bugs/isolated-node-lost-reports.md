# An isolated node acknowledged reports that no proof accounted for

**Found by** a tester who read [the fix for outages](reports-lost-in-an-outage.md).

**Cause.** The successor of a node that is cut off advances the watermarks, so there is no gap. The isolated node still answered 204 to a report of an
unfenced animal, and its crash then left no trace of that report.

**Fix.** A node that fails to reach the database, and does not hear every peer, answers 503 to a report with an unwritten change of status. It still keeps
the report and sends fragments. If it hears all peers, either nobody writes or it hands over, and the watermark covers both.

| Rejected option | Objection |
|---|---|
| A gap for as long as any node is missing | Every dead node would void all proofs. |
| Trust a refused connection as a stopped peer | A firewall refuses too. |
| Refuse every webhook | The loss of the primary's machine has the same symptoms, and network servers disable a webhook that always fails. |

**Cost.** More webhooks get 503 while a node and the database are down together. Detection takes up to 2.5 s, which is within the 5 s that a crash can lose without a gap.

**Test.** `test_an_isolated_owner_acknowledges_no_report_that_its_crash_would_hide` in `tests/server/test_cut_links.py`.
