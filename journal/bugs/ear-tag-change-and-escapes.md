# A change of ear tag ended an escape, or gave it to the wrong animal

**Found by** an independent tester, without any fault. A collar that got another ear tag gave its new animal a certain escape for being carried there, or the
former animal's delayed one. And correcting the ear tag of an escaped animal removed its alarm and position.

**Cause.** Two queries defined a reuse, and only the one that erases the status included a change of ear tag.

**Fix.** Both use `IS_REUSE`. Because such a collar keeps its version, the report's time decides whose escape it is. A correction and a refitting in the same
herd are the same request, so an escape in progress continues, as uncertain, until the collar reports a return. A warning alone was rejected, because the alarm would still be gone.

The first fix applied that doubt only to stored escapes. A second tester showed that it then ended an escape whose webhook was delayed, and discarded
one into the due paddock. Reports now follow the same rule, `MAY_BE_CORRECTION`. The two tests that discard a report now also change the herd.

**Cost.** After a real refitting within a herd, the new animal can get a false, uncertain escape, until its first inside report.

**Tests.** The ear tag tests in `tests/storage/test_reports_and_wearers.py`.
