# A repeated report ended an escape, at a wrong time that was stated as certain

**Found by** the independent promise check, once: a proof's escape covered a return and lacked `is_uncertain`, after the escaped report had been
repeated. That run left no trace. The property test showed the same result as soon as its store loaded only as much of the log as the database does.

**Cause.** The loaded history began an hour before the earliest *new* report. A write with only repeated reports loaded the last row alone, and
derived the escape again from that. Escaped reports without a proven successor were then out of sight, so the alarm ended without proof. So was the
first inside report, so the escape ended at a later one. In 1,500 runs with all faults, 3 hid an escape in this way and 3 stated a wrong end as certain.

The opposite happened too. A late report loaded more history, found an old report without a successor, and reopened an escape that had ended. That
fits the promise check's late returns that "had a rejoin within the preceding hour".

**Fix.** The result no longer depends on how much is loaded. A write without a new report derives nothing. An escape in progress stores the time of its
earliest unproven report, and the history reaches back to it. The hour after which such a report is superseded is now a rule of the derivation.

The first guess was that a restamped copy had overtaken its original. Adding that fault gave uncertain errors, but the certain ones all had this cause.

**Cost.** One more field in an escape's JSON. An end that an earlier release stored cannot be told from a right one, and stays.

**Tests.** `test_a_repeated_report_does_not_change_the_end_of_an_escape`, and the property test.
