# Respelling an ear tag ended an escape

**Found by** an independent tester. After "es 101" was corrected to "ES101", the escaped animal had no containment or position, and its next report raised a second event.

**Cause.** The periods compared ear tags exactly, although every lookup ignores case and spaces. The collar counted as moved to another animal.

**Fix.** Another spelling is copied into the present period, which continues. The SQL key of an ear tag was not used, because it also ignores punctuation and non-ASCII letters.

**Test.** `test_another_spelling_of_an_ear_tag_ends_no_escape`.
