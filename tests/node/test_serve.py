"""`cuesta serve` refuses bad settings, and names the cause."""

import socket

import pytest
from typer.testing import CliRunner

from cuesta.cli.common.errors import CommandError
from cuesta.cli.main import build_app


@pytest.fixture
def environment():
    """Provide settings that are valid, except that the port is in use."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        yield {
            "CUESTA_PORT": str(port),
            "CUESTA_DATABASE_URL": f"postgresql://127.0.0.1:{port}/cuesta",
            "CUESTA_ADMIN_TOKEN": "a" * 16,
            "CUESTA_WEBHOOK_TOKEN": "w" * 16,
            "CUESTA_NODE_TOKEN": "n" * 16,
            "CUESTA_FLEET_KEY": "1" * 64,
            "CUESTA_SIGNING_KEY": "2" * 64,
        }


@pytest.mark.parametrize(
    ("variable", "value", "cause"),
    [
        ("CUESTA_HOST", "127.0.0.1", "Address already in use"),
        ("CUESTA_NODE_ADDRESS", "0.0.0.0:8000", "CUESTA_NODE_ADDRESS must be a HOST:PORT"),
        ("CUESTA_NODE_ADDRESS", "http://node:8000", "CUESTA_NODE_ADDRESS must be a HOST:PORT"),
        ("CUESTA_ADMIN_TOKEN", "short", "CUESTA_ADMIN_TOKEN must have at least 16"),
        ("CUESTA_NODE_TOKEN", "w" * 16, "must differ"),
        ("CUESTA_REGON", "US915", "the closest is CUESTA_REGION"),
        ("CUESTA_TOKEN", "of a client", "Address already in use"),
        ("CUESTA_FLEET_KEY", "xyz", "CUESTA_FLEET_KEY must be 64 hexadecimal digits"),
        ("CUESTA_DATABASE_URL", "mysql://database", "must start with postgresql://"),
        ("CUESTA_NETWORK_SERVER_URL", "ftp://server", "'ftp://server' is not of the form"),
        ("CUESTA_NETWORK_SERVER_URLS", "[]", "CUESTA_NETWORK_SERVER_URLS must be a JSON object"),
    ],
)
def test_a_bad_setting_is_refused_with_its_cause(environment, variable, value, cause):
    result = CliRunner().invoke(build_app("serve"), ["serve"], env={**environment, variable: value})
    assert isinstance(result.exception, CommandError)
    assert cause in str(result.exception)
