"""The options that identify a network server. They read the same variables as ``cuesta serve``."""

import contextlib
from collections.abc import Iterator
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.integrations.application import ServerAccess
from cuesta.integrations.broker_address import validate_broker_url
from cuesta.integrations.dialect import Dialect, validate_api_key, validate_base_url
from cuesta.integrations.errors import NetworkServerError, NetworkServerUnavailableError

DialectOption = Annotated[
    Dialect, typer.Option("--network-server", envvar="CUESTA_NETWORK_SERVER", help="The server's type.")
]
ServerUrlOption = Annotated[
    str,
    typer.Option("--network-server-url", envvar="CUESTA_NETWORK_SERVER_URL", help="The base URL of its API."),
]
ServerKeyOption = Annotated[
    str, typer.Option("--network-server-key", envvar="CUESTA_NETWORK_SERVER_KEY", help="Its API key.")
]
BrokerUrlOption = Annotated[
    str | None,
    typer.Option(
        "--gateway-broker-url",
        envvar="CUESTA_GATEWAY_BROKER_URL",
        help="ChirpStack's MQTT broker and topic prefix, for group frames.",
    ),
]


def parse_access(dialect: Dialect, url: str, key: str, broker_url: str | None = None) -> ServerAccess:
    if broker_url is not None and dialect != Dialect.CHIRPSTACK:
        raise CommandError("--gateway-broker-url applies only to ChirpStack")
    try:
        return ServerAccess(
            dialect,
            validate_base_url(url),
            validate_api_key(key),
            None if broker_url is None else validate_broker_url(broker_url),
        )
    except ValueError as error:
        raise CommandError(str(error)) from None


@contextlib.contextmanager
def translate_server_errors() -> Iterator[None]:
    try:
        yield
    except NetworkServerUnavailableError as error:
        raise CommandError(str(error), EXIT_FAILURE) from None
    except NetworkServerError as error:
        raise CommandError(str(error)) from None
