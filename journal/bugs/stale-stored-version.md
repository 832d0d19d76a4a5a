# A stale stored version ended the status `stored`

The promise check with seed 51002 read `stored` and then `pending` for one collar, whose four versions had not changed.

The collar had protocol 3 and 11-byte reports. Its receipt of the move has no tag of a report, so it writes no contact, and
the contact kept the stored version 0 from before the transfer. The next tagged report had only the active version. The rule for a lost move
compared the time of that version with the receipt's, and took the old 0 for news.

Both times must now be later than the receipt. The first guess was a lost contact, because a machine had been killed 5 s
earlier, but the test fails without any fault. The existing test of a scheduled move only waited for each status, and did
not look at those between.
