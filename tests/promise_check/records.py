"""The history file: one JSON object per line.

Each record has `kind`, `ranch_id` and `time`, the Unix time at which it was written or its report was
built. The record of a request also has `sent_at`.
The last record of a complete history has the kind `end`.
"""

import json
import threading
import time


class RecordWriter:
    def __init__(self, file):
        self._file = file
        self._lock = threading.Lock()

    def write_record(self, kind, ranch_id, **fields):
        with self._lock:
            record = {"kind": kind, "ranch_id": ranch_id, "time": time.time(), **fields}
            self._file.write(json.dumps(record) + "\n")


def read_records(path):
    with path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]
