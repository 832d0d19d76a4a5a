# A proxy's 4xx hid a saved change

## Symptom

An independent tester put a proxy in front of the API that forwarded a write and replaced the response with its own 403.
The command exited 2, and the console said "The server is not available", although the change was saved. Tests for the
same mistake showed that a proxy's own JSON with status 200 made a command report invalid input, and that a proxy's 401
deleted the console's only copy of its token.

## Cause

Both clients took any 4xx for proof that this attempt had saved nothing.

## Fix

Only a problem document of the API refuses a write: it has a `code`, the response's status and no foreign `type`. After
any other response the write is repeated with its key, three times for each URL in the Python client and for 45 s in the
console, and its outcome is then unknown. The console treats a proxy's response as a 502. The Python client also repeats
a write whose 2xx response does not have the expected type.

An emergency release that the API denies still tries the earlier saved logins, although a proxy on another URL has left
its outcome unknown. No other write does, because each login sends a new key.

A response header that marks the API's answers was rejected: released servers lack it, and proxies can remove it.

## Cost

A write to a wrong URL exits 1 with "may have been saved" instead of 2, and raises `UnavailableError` instead of
`ApiError`. The client cannot know better, as the responses are the same whether or not the proxy forwarded the write.
The client parses a write's response twice. A proxy that forges the API's own responses, or answers 204 to a deletion, is
believed.

## Tests

`tests/api/test_lost_responses.py`, `tests/api/test_saved_logins.py`, `tests/client/test_transport.py` and
`tests/console/test_connection.py`.
