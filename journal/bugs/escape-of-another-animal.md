# An escape was given to an animal that did not wear the collar

**Found by** an independent tester, in three forms. A release made a retired collar in the barn raise `animal_outside`. A reused collar gave its new animal
a signed escape from its former fence. And a delayed escape followed a transferred collar to the new ranch, with its position.

**Cause.** The log belongs to a collar, and took every escaped report. Only the path for collars without an owner compared a report's time with the retirement.

**Fix.** `storage/collars/wearers.py` decides in the writing transaction, from the collar's periods, so a node's stale record does not matter. A report from
after a retirement is dropped. So is one of a fence from before the reuse, if its position is inside the new animal's own fence. One from before the former animal lost
the collar becomes an uncertain incident and an event of that ranch. A delayed webhook no longer restores an erased position.

Dropping every escape from a former fence was rejected: a collar that returns to its own herd holds the right paddock, and its animal can really leave it.
The first fix required an inside report since the reuse, and the model-based test soon had an escape without one, which was hidden. Without a position, the alarm stays.
A reviewer found two more faults in it: containment in the new fence counted as an entry of the former one, and each rejected position advanced the time that rejected the next.
A slow clock also sent a new escape to the former ranch, so timestamps of equal age now count as just sent. Only the due fence counts as the animal's own: also accepting the fence of the reuse hid an escape from a pen.
Marking a doubtful report as having an estimated time divided its escape, so it has a field of its own.
In a herd without a fence, nothing shows that the collar was carried, so the alarm stays, with `is_uncertain`.

**Cost.** One indexed statement for each batch with an escaped report. Behind a slow network server clock, a reused collar's position shows later by that error.

**Tests.** `tests/storage/test_reports_and_wearers.py`.
