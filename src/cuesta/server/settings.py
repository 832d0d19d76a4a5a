"""The configuration of one node. An invalid value raises ValueError, which names its variable."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field

from cuesta.reconciler.settings import DeliverySettings

KEY_BYTES = 32
MIN_TOKEN_LENGTH = 16
NODE_ADDRESS_PATTERN = r"\A(\[[0-9A-Fa-f:]+\]|[A-Za-z0-9._-]+):[0-9]{1,5}\Z"

_WILDCARD_HOSTS = ("0.0.0.0:", "[::]:")


@dataclass(frozen=True, kw_only=True, repr=False)  # A repr would put the secrets into logs.
class NodeSettings:
    host: str
    port: int
    node_address: str  # The host:port by which the load balancer and the peers reach this node.
    database_url: str
    admin_token: str
    webhook_token: str
    node_token: str
    fleet_key: bytes
    signing_key: bytes
    network_server_url: str | None = None
    network_server_urls: Mapping[str, str] = field(default_factory=dict)
    network_server_key: str = ""
    delivery: DeliverySettings = field(default_factory=DeliverySettings)
    tile_url: str | None = None
    tile_attribution: str = ""

    def __post_init__(self) -> None:
        address = self.node_address
        if not re.match(NODE_ADDRESS_PATTERN, address) or address.startswith(_WILDCARD_HOSTS):
            raise ValueError(f"CUESTA_NODE_ADDRESS must be a HOST:PORT that peers can reach, not {address!r}")
        tokens = {
            "CUESTA_ADMIN_TOKEN": self.admin_token,
            "CUESTA_WEBHOOK_TOKEN": self.webhook_token,
            "CUESTA_NODE_TOKEN": self.node_token,
        }
        for name, token in tokens.items():
            if not re.fullmatch(rf"[!-~]{{{MIN_TOKEN_LENGTH},}}", token):
                raise ValueError(
                    f"{name} must have at least {MIN_TOKEN_LENGTH} printable ASCII characters and no space"
                )
        if len(set(tokens.values())) < len(tokens):
            raise ValueError(f"{', '.join(tokens)} must differ, because each grants different access")


def parse_key(name: str, text: str) -> bytes:
    """Decode the hexadecimal value of the variable `name`."""
    if not re.fullmatch(rf"[0-9A-Fa-f]{{{2 * KEY_BYTES}}}", text):
        raise ValueError(f"{name} must be {2 * KEY_BYTES} hexadecimal digits")
    return bytes.fromhex(text)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
