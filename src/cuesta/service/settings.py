"""The configuration of one node. An invalid value raises ValueError, which names its variable."""

import re
import ssl
from collections.abc import Mapping
from dataclasses import dataclass, field
from hmac import compare_digest
from pathlib import Path

from cuesta.reconciler.settings import DeliverySettings

KEY_BYTES = 32
MIN_TOKEN_LENGTH = 16
DEFAULT_BATCH_INTERVAL_MS = 20
DEFAULT_API_WORKER_COUNT = 2  # A ranch uses one at a time, so with two no ranch can block the others.
NODE_ADDRESS_PATTERN = r"\A(\[[0-9A-Fa-f:]+\]|[A-Za-z0-9._-]+):[0-9]{1,5}\Z"

_WILDCARD_HOSTS = ("0.0.0.0:", "[::]:")


class AcceptedTokens:
    """A token and its optional alternate. During a rotation both are accepted, and only the first is sent."""

    def __init__(self, *tokens: str | None, prefix: str = "Bearer ") -> None:
        self._values = [(prefix + token).encode() for token in tokens if token]

    def __contains__(self, credentials: bytes) -> bool:
        return compare_digest(credentials, self._values[0]) or compare_digest(credentials, self._values[-1])


@dataclass(frozen=True)
class TlsFiles:
    """A directory with the cluster's `authority.crt`, and this host's `member.crt` and `member.key`."""

    directory: Path

    def __post_init__(self) -> None:
        try:
            self.create_client_context().load_cert_chain(self.certificate_path, self.key_path)
        except OSError as error:
            raise ValueError(
                f"CUESTA_TLS_DIRECTORY {self.directory} must hold authority.crt, member.crt and "
                f"member.key: {error}"
            ) from None

    @property
    def certificate_path(self) -> Path:
        return self.directory / "member.crt"

    @property
    def key_path(self) -> Path:
        return self.directory / "member.key"

    def create_client_context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.directory / "authority.crt")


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
    admin_token_alternate: str | None = None
    webhook_token_alternate: str | None = None
    node_token_alternate: str | None = None
    tls: TlsFiles | None = None  # If this is set, the port and the requests to peers use only TLS.
    # The name in the peers' certificates. By default, it is their address.
    tls_server_name: str | None = None
    load_balancer_urls: tuple[str, ...] = ()
    network_server_url: str | None = None
    network_server_urls: Mapping[str, str] = field(default_factory=dict)
    network_server_key: str = ""
    gateway_broker_url: str | None = None
    gateway_broker_urls: Mapping[str, str] = field(default_factory=dict)
    delivery: DeliverySettings = field(default_factory=DeliverySettings)
    batch_interval_s: float = DEFAULT_BATCH_INTERVAL_MS / 1000
    api_worker_count: int = DEFAULT_API_WORKER_COUNT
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
        alternates = self.admin_token_alternate, self.webhook_token_alternate, self.node_token_alternate
        tokens |= {
            f"{name}_ALTERNATE": alternate
            for (name, token), alternate in zip(tokens.items(), alternates, strict=True)
            if alternate and alternate != token
        }
        for name, token in tokens.items():
            validate_token(name, token)
        if len(set(tokens.values())) < len(tokens):
            raise ValueError(f"{', '.join(tokens)} must differ, because each grants different access")


def validate_token(name: str, token: str) -> None:
    if not re.fullmatch(rf"[!-~]{{{MIN_TOKEN_LENGTH},}}", token):
        raise ValueError(
            f"{name} must have at least {MIN_TOKEN_LENGTH} printable ASCII characters and no space"
        )


def parse_key(name: str, text: str) -> bytes:
    """Decode the hexadecimal value of the variable `name`."""
    if not re.fullmatch(rf"[0-9A-Fa-f]{{{2 * KEY_BYTES}}}", text):
        raise ValueError(f"{name} must be {2 * KEY_BYTES} hexadecimal digits")
    return bytes.fromhex(text)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
