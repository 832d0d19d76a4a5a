"""The import subprocess: reads an ImportRequest from stdin and writes an ImportOutcome to stdout."""

import resource
import sys
from pathlib import PureWindowsPath

import msgspec

from cuesta.geometry.errors import InputError, InputTooLargeError, quote_value
from cuesta.geometry.files.archive_reader import MEMBER_READERS, read_archive_features
from cuesta.geometry.files.csv_reader import read_csv_features
from cuesta.geometry.files.geojson_reader import read_geojson_features
from cuesta.geometry.files.limits import MAX_EXPANDED_BYTES, MEBIBYTE, WORKER_MEMORY_BYTES, WORKER_TIMEOUT_S
from cuesta.geometry.files.paddocks import ImportOutcome, ImportRequest, PaddockImport
from cuesta.geometry.files.proposals import propose_paddocks

READERS = {
    **MEMBER_READERS,
    ".json": read_geojson_features,
    ".kmz": read_archive_features,
    ".zip": read_archive_features,
    ".csv": read_csv_features,
    ".tsv": read_csv_features,
    ".txt": read_csv_features,
}
RESOURCE_LIMITS = {
    resource.RLIMIT_DATA: WORKER_MEMORY_BYTES,
    resource.RLIMIT_CPU: WORKER_TIMEOUT_S + 1,  # Ends the worker even if its parent was killed.
    resource.RLIMIT_FSIZE: MAX_EXPANDED_BYTES,
    resource.RLIMIT_CORE: 0,
}


def read_paddocks(content: bytes, filename: str) -> PaddockImport:
    path = PureWindowsPath(filename)  # Accepts both directory separators.
    reader = READERS.get(path.suffix.lower())
    if reader is None:
        raise InputError(
            "unknown_format",
            f"the name {quote_value(filename)} must end in one of {', '.join(sorted(READERS))}; "
            "put a shapefile in a ZIP archive with its .shx, .dbf and .prj files",
        )
    try:
        return propose_paddocks(reader(content), default_name=path.stem.strip() or "Paddock")
    except RecursionError:
        raise InputError("malformed_file", "the file's content is nested too deeply") from None
    except MemoryError:
        raise InputTooLargeError(
            f"reading the file needs more than {WORKER_MEMORY_BYTES // MEBIBYTE} MiB of memory"
        ) from None


def main() -> None:
    for limit_id, limit in RESOURCE_LIMITS.items():
        resource.setrlimit(limit_id, (limit, limit))
    outcome: ImportOutcome
    try:
        outcome = read_paddocks(*msgspec.msgpack.decode(sys.stdin.buffer.read(), type=ImportRequest))
    except InputError as error:
        outcome = (error.code, str(error))
    sys.stdout.buffer.write(msgspec.msgpack.encode(outcome))


if __name__ == "__main__":
    main()
