# A late position was not shown at a change of owner

**Found by** the independent promise check of release 0.3.0, once and without a trace. Reading the code gave a cause that fits.

**Cause.** The database ignored a whole contact if it had a newer one. If the new owner's report had no position, that discarded the collar's latest position.

**Fix.** An overtaken contact still writes its position, if that was sent after the stored one and after any erasure.

**Cost.** One set difference for each batch of contacts.

**Test.** `test_a_former_owners_late_write_shows_its_position_unless_there_is_a_newer_one` in `tests/storage/test_report_order.py`.
