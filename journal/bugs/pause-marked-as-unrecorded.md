# A node's pause made recorded time `unrecorded`

**Found by** a tester, as a regression of [the fix for outages](reports-lost-in-an-outage.md).

**Cause.** The gap of an overtaken contact ended at the collar's latest stored contact. After a pause, that spans all the time that the successor recorded.

**Fix.** The gap spans only the overtaken contacts, and 10 s more. Each write includes the next contacts of the backlog, so that the parts overlap and
read as one gap. An overtaken report of an unfenced animal becomes an uncertain `unfenced` period of that collar alone, until its next known contact.

**Cost.** That period can be longer than the real one.

**Tests.** `tests/storage/test_recording_gaps.py`.
