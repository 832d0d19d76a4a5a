"""Verifies that the archive cannot be read without credentials."""

import boto3
from botocore import UNSIGNED
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from cuesta.deploy.archive.bucket import Archive

_PROBE_CONFIG = Config(connect_timeout=5, read_timeout=5, retries={"max_attempts": 1})
_REFUSAL_STATUSES = 400, 401, 403, 404


def check_archive_privacy(archive: Archive) -> list[str]:
    """Return the problems."""
    try:
        client = boto3.Session().client("s3", config=_PROBE_CONFIG)
        listing = client.list_objects_v2(Bucket=archive.bucket_name, Prefix=archive.key_prefix, MaxKeys=1)
        is_public = any(_is_public(archive.bucket_name, item["Key"]) for item in listing.get("Contents", []))
    except (BotoCoreError, ClientError) as error:
        return [f"cannot read {archive.url}: {error}"]
    return [f"anyone can read {archive.url}; make the bucket private"] if is_public else []


def _is_public(bucket_name: str, key: str) -> bool:
    client = boto3.Session().client("s3", config=_PROBE_CONFIG.merge(Config(signature_version=UNSIGNED)))
    try:
        client.head_object(Bucket=bucket_name, Key=key)
    except ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] in _REFUSAL_STATUSES:
            return False
        raise
    return True
