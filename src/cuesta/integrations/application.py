"""What an operator does with one application on a network server: connect it, check it, list its devices."""

import contextlib
from collections.abc import AsyncIterator, Mapping
from importlib.resources import files
from typing import NamedTuple, Protocol

from cuesta.integrations.dialect import Dialect
from cuesta.integrations.findings import Finding

MANAGEMENT_TIMEOUT_S = 30.0
PAGE_SIZE = 1000  # The largest that The Things Stack accepts.


class ServerAccess(NamedTuple):
    dialect: Dialect
    url: str
    key: str


class Device(NamedTuple):
    dev_eui: str
    attributes: Mapping[str, str]  # ChirpStack calls them tags.


class Application(Protocol):
    """Each method raises NetworkServerError if the server refuses it."""

    async def register_webhook(self, url: str, token: str, encoding: str = "json") -> None:
        """Send all events that delivery uses to `url`. Repeating it updates the URL and the token."""

    async def list_devices(self) -> list[Device]: ...

    async def check_settings(self, rx2_spreading_factor: int) -> list[Finding]:
        """`rx2_spreading_factor` is the value that the backend nodes are configured with."""


@contextlib.asynccontextmanager
async def open_application(access: ServerAccess, application_id: str) -> AsyncIterator[Application]:
    if access.dialect == Dialect.TTS:
        from cuesta.integrations.tts.api import TtsApi
        from cuesta.integrations.tts.application import TtsApplication

        async with contextlib.aclosing(TtsApi(access.url, access.key, MANAGEMENT_TIMEOUT_S)) as tts:
            yield TtsApplication(tts, application_id)
    else:
        from cuesta.integrations.chirpstack.api import ChirpStackApi
        from cuesta.integrations.chirpstack.application import ChirpStackApplication

        async with contextlib.aclosing(
            ChirpStackApi(access.url, access.key, MANAGEMENT_TIMEOUT_S)
        ) as chirpstack:
            yield ChirpStackApplication(chirpstack, application_id)


def read_decoder_script() -> str:
    """Return the TS013 payload decoder, which both servers can run."""
    return files(__package__).joinpath("decoder.js").read_text()
