"""Verifies that the archive cannot be read without credentials."""

from collections.abc import Mapping
from pathlib import Path
from urllib.parse import urlsplit

from cuesta.deploy.archive.barman import SERVER_NAME, Archive
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.process import Command, run_command

# Runs in Barman's interpreter, so that its S3 client resolves the endpoint and region as for an upload.
PROBE_PROGRAM = """
import sys, boto3, botocore
bucket, prefix = sys.argv[1:]
def connect(**options):
    limits = dict(connect_timeout=5, read_timeout=5, retries={"max_attempts": 1})
    return boto3.client("s3", config=botocore.config.Config(**limits, **options))
try:
    for item in connect().list_objects_v2(Bucket=bucket, Prefix=prefix, MaxKeys=1).get("Contents", []):
        try:
            connect(signature_version=botocore.UNSIGNED).head_object(Bucket=bucket, Key=item["Key"])
            print("public")
        except botocore.exceptions.ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] not in (400, 401, 403, 404):
                raise
except Exception as error:
    sys.exit(str(error))
"""


async def check_archive_privacy(archive: Archive, environment: Mapping[str, str]) -> list[str]:
    """Return the problems. `environment` has the variables of archive.env."""
    interpreter = Path(archive.bin_directory, "barman-cloud-backup").resolve().with_name("python")  # noqa: ASYNC240
    url = urlsplit(archive.url)
    prefix = f"{url.path.strip('/')}/{SERVER_NAME}/".lstrip("/")
    command = Command([interpreter, "-I", "-c", PROBE_PROGRAM, url.netloc, prefix], environment)
    try:
        output = await run_command(f"reading {archive.url}", command)
    except ClusterError as error:
        return [str(error)]
    return [f"anyone can read {archive.url}; make the bucket private"] if output.endswith("public") else []
