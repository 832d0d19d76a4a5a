"""Parses the URL of the MQTT broker through which ChirpStack reaches its gateways."""

import re
from dataclasses import dataclass, field
from urllib.parse import unquote, urlsplit

_DEFAULT_PORTS = {"mqtt": 1883, "mqtts": 8883}
# The URL can contain a password, so the message does not repeat it.
_FORMAT_ERROR = "gateway broker URL is not of the form mqtt(s)://[USER:PASSWORD@]HOST[:PORT][/TOPIC_PREFIX]"


@dataclass(frozen=True)
class BrokerAddress:
    host: str
    port: int
    uses_tls: bool
    topic_prefix: str
    username: str | None
    password: str | None = field(repr=False)

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"

    def build_topic(self, gateway_id: str, suffix: str) -> str:
        return f"{self.topic_prefix}/gateway/{gateway_id}/{suffix}".removeprefix("/")


def parse_broker_url(url: str) -> BrokerAddress:
    """Raise ValueError if `url` is malformed."""
    try:
        parts = urlsplit(url)
        port = parts.port
    except ValueError:
        raise ValueError(_FORMAT_ERROR) from None
    has_invalid_character = re.search(r"[?#\s]", url) or "+" in parts.path
    if parts.scheme not in _DEFAULT_PORTS or not parts.hostname or port == 0 or has_invalid_character:
        raise ValueError(_FORMAT_ERROR)
    return BrokerAddress(
        host=parts.hostname,
        port=port or _DEFAULT_PORTS[parts.scheme],
        uses_tls=parts.scheme == "mqtts",
        topic_prefix=parts.path.strip("/"),
        username=parts.username and unquote(parts.username),
        password=parts.password and unquote(parts.password),
    )


def validate_broker_url(url: str) -> str:
    parse_broker_url(url)
    return url
