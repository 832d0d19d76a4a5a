"""An S3 server on a loopback port."""

import os
from contextlib import contextmanager
from unittest import mock

from moto.server import ThreadedMotoServer


def _build_s3_environment(port):
    """Return variables with which an S3 client reaches only `port`, and reads no configuration file."""
    return {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_EC2_METADATA_DISABLED": "true",
        "no_proxy": "127.0.0.1",
    }


@contextmanager
def run_object_store():
    """Direct the S3 clients of this process and its children to a new server."""
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    try:
        with mock.patch.dict(os.environ, _build_s3_environment(server.get_host_and_port()[1])):
            yield
    finally:
        server.stop()
