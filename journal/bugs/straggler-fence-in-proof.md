# A proof omitted the fence that held a straggler

An independent tester found it. A herd moved from A to B to C while one animal stayed in A, escaped and returned. Its
proof had only B and C.

**Cause.** A version's possible time ended at the next confirmation, although a handover keeps its fence open. The
database did not know when a handover had ended: `contacts.settled_version` has only the latest value.

**Fix.** `settled_versions` keeps the first report of each version with no open fence, and `find_latest_deactivations`
ends a fence only on such evidence. Pruning uses the value at its cutoff, where it used the present one. Printing all of
a version's predecessors was rejected, because A does not join C and is not one. The event `animal_straggling` was
rejected too, because its absence proves nothing. The cost is one row for each collar and move, and wider bounds for
handovers from before the upgrade. The format is unchanged.

**Test.** `test_a_stragglers_fences_are_possible_until_it_reports_them_closed` in `tests/plans/test_handover_proofs.py`.
