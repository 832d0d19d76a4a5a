"""Paddock import. Uploads are parsed in a subprocess with resource limits and none of the node's secrets.

GDAL selects a driver by content, and some drivers open the files or URLs that the content names, so the
subprocess has only the three drivers that it needs.
"""

import functools
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from typing import Any, TypeAlias

import msgspec
import structlog

from cuesta.geometry.errors import InputError, InputTooLargeError
from cuesta.geometry.files.limits import WORKER_TIMEOUT_S, check_upload_size

ALLOWED_GDAL_DRIVERS = frozenset({"LIBKML", "GPX", "ESRI Shapefile"})
INHERITED_VARIABLES = ("PYTHONPATH", "PYTHONHOME", "PYTHONUSERBASE", "LD_LIBRARY_PATH")
LOGGED_STDERR_BYTES = 2_000

logger = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Simplification:
    """How a proposed fence differs from the file's boundary. Saving it needs the user's approval."""

    original_corner_count: int
    original_geometry: dict[str, Any]
    lost_area_ha: float


@dataclass(frozen=True, slots=True)
class ImportedPaddock:
    name: str  # Unique within the import, ignoring case.
    source: str
    geometry: dict[str, Any]  # A valid fence, already snapped.
    area_ha: float
    notes: list[str]
    simplification: Simplification | None


@dataclass(frozen=True, slots=True)
class PaddockImport:
    paddocks: list[ImportedPaddock]
    skipped: list[str]  # Each feature that is not a boundary, with the reason.


ImportRequest: TypeAlias = tuple[bytes, str]  # Content and file name.
ImportOutcome: TypeAlias = PaddockImport | tuple[str, str]  # The result, or an error's code and message.


def import_paddocks(content: bytes, filename: str) -> PaddockImport:
    """Return every paddock in a file whose format is given by the extension of `filename`. Blocks."""
    check_upload_size(content)
    request = msgspec.msgpack.encode((content, filename))
    variables = {"GDAL_SKIP": ",".join(_list_gdal_drivers() - ALLOWED_GDAL_DRIVERS), "PROJ_NETWORK": "OFF"}
    try:
        output = _run_python(["-m", "cuesta.geometry.files.worker"], request, variables)
    except subprocess.TimeoutExpired:
        raise InputTooLargeError(f"reading the file took over {WORKER_TIMEOUT_S} s; divide it") from None
    except subprocess.CalledProcessError as error:
        stderr = error.stderr[-LOGGED_STDERR_BYTES:].decode(errors="replace")
        logger.warning("import_worker_failed", exit_status=error.returncode, stderr=stderr)
        raise InputError("malformed_file", "the file is damaged or too complex to read") from None
    outcome: ImportOutcome = msgspec.msgpack.decode(output, type=ImportOutcome)
    if isinstance(outcome, PaddockImport):
        return outcome
    code, message = outcome
    raise InputTooLargeError(message) if code == InputTooLargeError.CODE else InputError(code, message)


@functools.cache
def _list_gdal_drivers() -> frozenset[str]:
    """GDAL takes only a deny list, and reads it on loading. A subprocess keeps GDAL out of the node."""
    output = _run_python(["-c", "import pyogrio; print(*pyogrio.list_drivers(), sep=',', end='')"], b"", {})
    return frozenset(output.decode().split(","))


def _run_python(arguments: list[str], standard_input: bytes, variables: dict[str, str]) -> bytes:
    inherited = {name: os.environ[name] for name in INHERITED_VARIABLES if name in os.environ}
    with tempfile.TemporaryDirectory(prefix="cuesta-import-") as directory:
        return subprocess.run(
            [sys.executable, *arguments],
            input=standard_input,
            # OpenBLAS otherwise reserves a buffer per core, which counts towards the memory limit.
            env={**inherited, **variables, "TMPDIR": directory, "OPENBLAS_NUM_THREADS": "1"},
            cwd=directory,
            capture_output=True,
            timeout=WORKER_TIMEOUT_S,
            check=True,
        ).stdout
