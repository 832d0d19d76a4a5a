"""The options that identify a network server. They read the same variables as ``cuesta serve``."""

import contextlib
from collections.abc import Iterator
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.integrations.application import ServerAccess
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


def parse_access(dialect: Dialect, url: str, key: str) -> ServerAccess:
    try:
        return ServerAccess(dialect, validate_base_url(url), validate_api_key(key))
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
