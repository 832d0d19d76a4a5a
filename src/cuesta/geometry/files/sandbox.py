"""Runs a parser in a subprocess with resource limits and none of the node's secrets."""

import math
import os
import resource
import subprocess
import sys
import tempfile
from collections.abc import Callable
from typing import TypeVar

import msgspec
import structlog

from cuesta.geometry.errors import InputError, InputTooLargeError
from cuesta.geometry.files.limits import (
    MAX_EXPANDED_BYTES,
    MEBIBYTE,
    WORKER_MEMORY_BYTES,
    WORKER_TIMEOUT_S,
    check_upload_size,
)
from cuesta.geometry.files.notes import Note, convert_error

OptionsT = TypeVar("OptionsT")
ResultT = TypeVar("ResultT")

INHERITED_VARIABLES = ("PYTHONPATH", "PYTHONHOME", "PYTHONUSERBASE", "LD_LIBRARY_PATH")
LOGGED_STDERR_BYTES = 2_000
RESOURCE_LIMITS = {
    resource.RLIMIT_DATA: WORKER_MEMORY_BYTES,
    resource.RLIMIT_FSIZE: MAX_EXPANDED_BYTES,
    resource.RLIMIT_CORE: 0,
}

logger = structlog.get_logger()


def call_worker(
    module: str, content: bytes, options: object, result_type: type[ResultT], variables: dict[str, str]
) -> ResultT:
    """Return the result of the parser that `module` passes to serve_request, or raise its InputError."""
    check_upload_size(content)
    try:
        request = msgspec.msgpack.encode((content, options))
        output = run_python(["-m", module, str(WORKER_TIMEOUT_S)], request, variables)
    except subprocess.TimeoutExpired:
        raise InputTooLargeError(f"reading the file took over {WORKER_TIMEOUT_S} s; divide it") from None
    except subprocess.CalledProcessError as error:
        stderr = error.stderr[-LOGGED_STDERR_BYTES:].decode(errors="replace")
        logger.warning("import_worker_failed", exit_status=error.returncode, stderr=stderr)
        raise InputError("malformed_file", "the file is damaged or too complex to read") from None
    refusal, result = msgspec.msgpack.decode(output, type=tuple[Note | None, msgspec.Raw])
    if refusal is None:
        return msgspec.msgpack.decode(result, type=result_type)
    if refusal.code == InputTooLargeError.CODE:
        raise InputTooLargeError(refusal.message)
    raise InputError(refusal.code, refusal.message, **refusal.parameters)


def serve_request(parse_file: Callable[[bytes, OptionsT], object], options_type: type[OptionsT]) -> None:
    """Answer call_worker in the subprocess, whose one argument is its timeout in seconds."""
    # This limit ends the worker even if its parent was killed.
    cpu_limit_s = math.ceil(float(sys.argv[1])) + 1
    for limit_id, limit in (RESOURCE_LIMITS | {resource.RLIMIT_CPU: cpu_limit_s}).items():
        resource.setrlimit(limit_id, (limit, limit))
    content, options = msgspec.msgpack.decode(sys.stdin.buffer.read())
    refusal, result = None, None
    try:
        result = parse_file(content, msgspec.convert(options, options_type))
    except InputError as error:
        refusal = error
    except RecursionError:
        refusal = InputError("malformed_file", "the file's content is nested too deeply")
    except MemoryError:
        refusal = InputTooLargeError(f"reading the file needs over {WORKER_MEMORY_BYTES // MEBIBYTE} MiB")
    sys.stdout.buffer.write(msgspec.msgpack.encode((refusal and convert_error(refusal), result)))


def run_python(arguments: list[str], standard_input: bytes, variables: dict[str, str]) -> bytes:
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
