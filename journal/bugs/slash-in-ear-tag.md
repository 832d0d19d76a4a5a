# An ear tag with a slash was not found in a path

## Symptom

An independent tester got 404 for `collars/24%2F017`.

## Cause

The server decodes a path before it is split into segments.

## Fix

A path with an escaped slash is matched by its raw segments. Refusing such tags was rejected, because ranches already
have them.

The Python client used to resolve such a tag itself. A second tester found that a repeated replacement or retirement then
had another path, or none, and was reported as refused. The client now sends the escaped tag.

## Cost

None.

## Tests

`tests/reproductions/test_ear_tag_with_slash_not_found.py` and `tests/api/test_collars.py`.
