"""Limits on uploads. Each is far above what one ranch's files need."""

from cuesta.geometry.errors import InputError, InputTooLargeError

MEBIBYTE = 2**20
MAX_UPLOAD_BYTES = 16 * MEBIBYTE
MAX_EXPANDED_BYTES = 64 * MEBIBYTE
MAX_ARCHIVE_MEMBER_COUNT = 1_000
MAX_FEATURE_COUNT = 10_000
MAX_PADDOCK_COUNT = 2_000
MAX_BOUNDARY_POSITION_COUNT = 100_000
MAX_COLLAR_ROW_COUNT = 100_000
MAX_RANCH_COUNT = 2_500
MAX_NAME_LENGTH = 200
WORKER_TIMEOUT_S = 20  # With the wait for a free worker, below the load balancer's 30 s timeout.
WORKER_MEMORY_BYTES = 1024 * MEBIBYTE


def check_upload_size(content: bytes) -> None:
    if len(content) > MAX_UPLOAD_BYTES:
        raise InputTooLargeError(f"the file is larger than the limit of {MAX_UPLOAD_BYTES // MEBIBYTE} MiB")
    if not content.strip():
        raise InputError("empty_file", "the file is empty")


def check_count(count: int, max_count: int, noun: str) -> None:
    if count > max_count:
        raise InputTooLargeError(f"the file has more than the limit of {max_count:,} {noun}")
