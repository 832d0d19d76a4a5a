# Half of an export was saved without an error

## Symptom

An independent tester's proxy truncated a CSV or KML export, and the command wrote the rest and exited 0. The console
did the same with every export and with both forms of a proof, and saved a proxy's web page as the file.

## Cause

Only JSON shows by itself that it is complete. `Content-Length` is rewritten by a proxy, and removed by compression.

## Fix

Every download has the header `File-Size`, and clients refuse a shorter body. A last line that marks the end would
change the CSV format. `Repr-Digest` covers the compressed bytes, which the load balancer produces. A response without
the header is accepted, because earlier servers do not send it.

## Tests

`tests/api/test_files.py` and `tests/console/test_connection.py`.
