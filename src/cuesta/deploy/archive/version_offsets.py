"""Keeps the version offset of each restore in the archive, where a restore to an earlier time finds it."""

from io import BytesIO
from pathlib import Path

from cuesta.deploy.archive.bucket import ENCRYPTED_SUFFIX, Bucket

_OFFSET_PREFIX = "restores/"


def read_version_offset(bucket: Bucket) -> int:
    """Return the highest recorded offset, or 0."""
    names = bucket.list_objects(_OFFSET_PREFIX)
    texts = (Path(name).name.removesuffix(ENCRYPTED_SUFFIX) for name in names)
    return max(map(int, filter(str.isdecimal, texts)), default=0)


def write_version_offset(bucket: Bucket, offset: int) -> None:
    bucket.upload_stream(f"{_OFFSET_PREFIX}{offset}", BytesIO())
