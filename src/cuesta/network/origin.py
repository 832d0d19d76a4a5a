"""The server that a URL names, and how to connect to it."""

import asyncio
import ssl
from collections.abc import Callable
from functools import cache
from typing import TypeVar
from urllib.parse import urlsplit

# One timer for all of a client's requests is cheaper than one for each. A timeout is late by up to this.
DEADLINE_CHECK_INTERVAL_S = 0.05

ProtocolT = TypeVar("ProtocolT", bound=asyncio.Protocol)


@cache
def _create_default_context(alpn_protocol: str) -> ssl.SSLContext:
    """Loading the system's authorities takes tens of milliseconds, so all origins share the result."""
    context = ssl.create_default_context()
    context.set_alpn_protocols([alpn_protocol])
    return context


class Origin:
    def __init__(
        self, url: str, tls_context: ssl.SSLContext | None = None, alpn_protocol: str = "http/1.1"
    ) -> None:
        parts = urlsplit(url)
        is_tls = parts.scheme == "https"
        self.scheme = parts.scheme
        self.authority = parts.netloc
        self._address = parts.hostname or "", parts.port or (443 if is_tls else 80)
        self._tls_context = (tls_context or _create_default_context(alpn_protocol)) if is_tls else None

    async def connect(self, create_protocol: Callable[[], ProtocolT], timeout_s: float) -> ProtocolT:
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(timeout_s):
                _, protocol = await loop.create_connection(
                    create_protocol, *self._address, ssl=self._tls_context
                )
        except TimeoutError:
            raise TimeoutError("timed out while connecting") from None
        return protocol
