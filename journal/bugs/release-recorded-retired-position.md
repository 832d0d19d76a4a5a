# An emergency release recorded where a retired collar had been taken

A release loads a retired collar again, to remove its fence. Its reports then became ordinary contacts, with their positions.

**Fix.** The contact of a retired collar has no position. A migration erases those that are later than the retirement.

**Wrong guess.** The first test and migration assumed that a retirement erases the position. It keeps the last one.

**Test.** `tests/reproductions/test_release_records_retired_collar_position.py`.
