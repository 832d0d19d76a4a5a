"""The addresses of a service."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Endpoint:
    address: str
    """The host:port to which other services connect."""
    listen_address: str
    """The host:port of the service's own socket. It is reachable during a partition."""
