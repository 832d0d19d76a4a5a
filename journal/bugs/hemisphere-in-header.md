# A header's hemisphere was ignored

## Symptom

An independent tester imported unsigned values under `Longitude (W)`. The hazard was saved 940 km to the east.

## Cause

Text in parentheses was discarded as a unit.

## Fix

A header that names only the western or southern hemisphere gives its sign to unsigned values. A value with its own sign
or letter keeps that.

## Wrong guess

The first fix was one regular expression, which read the plural of `Latitude (degrees)` as south. That was worse than
the bug, and an independent tester found it at once (`test_degrees_header_read_as_south.py`).
The second fix listed the words that explain signs, and misread `(G.P.S.)` (`test_header_remark_mirrors_map.py`). A
header now gives a sign only if it has nothing but the hemisphere, known units and a datum.

The third fix read any other header as unsigned, and a tester found that `(W, WGS 84)` was mirrored. A list of words is
never complete, so an unsigned angle is now refused if its header names only the negative hemisphere, has an unknown
word and does not explain the signs. Its first version took the last S of `D M S.S` for south, which a tester found.

## Cost

Unsigned northern latitudes under `Latitude (South Dakota)` are refused, with the remedy.

## Tests

`tests/reproductions/test_hemisphere_in_header_ignored.py` and `tests/geometry/test_paddock_formats.py`.
