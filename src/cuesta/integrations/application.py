"""What an operator does with one application on a network server: connect it, check it, list its devices."""

from collections.abc import Mapping
from importlib.resources import files
from typing import NamedTuple, Protocol

from cuesta.integrations.dialect import Dialect
from cuesta.integrations.findings import Finding
from cuesta.lorawan.regions import RegionName

MANAGEMENT_TIMEOUT_S = 30.0
PAGE_SIZE = 1000  # The largest page size that The Things Stack accepts.


class ServerAccess(NamedTuple):
    dialect: Dialect
    url: str
    key: str
    broker_url: str | None = None  # The URL of ChirpStack's MQTT broker, for group frames.


class Device(NamedTuple):
    dev_eui: str
    attributes: Mapping[str, str]  # ChirpStack calls these attributes tags.


class Application(Protocol):
    """Each method raises NetworkServerError if the server refuses it."""

    async def register_webhook(self, url: str, token: str, encoding: str = "json") -> None:
        """Send all events that delivery uses to `url`. A repeated call updates the URL and the token."""

    async def list_devices(self) -> list[Device]: ...

    async def check_settings(self, rx2_spreading_factor: int, webhook_token: str | None) -> list[Finding]:
        """Both parameters are settings of the backend nodes. `webhook_token` is None if it is unknown."""

    async def check_region(self, region: RegionName) -> list[Finding]:
        """Return a finding for each other region that the application's devices have."""

    async def check_airtime_records(self) -> list[Finding]:
        """Check what the nodes need of the server if they keep the duty cycle themselves."""


def read_decoder_script() -> str:
    """Return the TS013 payload decoder, which both servers can run."""
    return files(__package__).joinpath("decoder.js").read_text()
