"""Detects the pauses of the load balancers, which stamp a request that waited for them as new.

nginx has no health checks of its own, so a node that misses a peer's heartbeats also has it check every node.
"""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, closing, suppress
from functools import partial
from math import inf
from typing import NamedTuple
from urllib.parse import urlsplit

from cuesta.service.membership.peers import Peers
from cuesta.service.overload import LOOKUP_TIMEOUT_S, SILENCE_TIMEOUT_S
from cuesta.service.runtime.loop_monitor import NO_PAUSE, Pause
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.ranches.attempts import BACKLOG_DURATION_S

STAMP_PROCEDURE = "is_stamp_verified"
PROBE_INTERVAL_S = 0.25
CHECK_PATH = "/load-balancer/check"
_CHECK_TIMEOUT_S = 10.0  # A check waits for the silent nodes in turn.
_CHECK_REQUEST = f"HEAD {CHECK_PATH} HTTP/1.1\r\nHost: load-balancer\r\n\r\n".encode()
_PROBE_REQUEST = b"GET /load-balancer/time HTTP/1.1\r\nHost: load-balancer\r\n\r\n"


class Stamp(NamedTuple):
    """The header X-Forwarded-At."""

    forwarded_at: float  # A time of the load balancer's clock.
    address: str

    @classmethod
    def parse_headers(cls, headers: Mapping[str, str]) -> "Stamp | None":
        try:
            seconds, address = headers.get("x-forwarded-at", "").split()
            return cls(float(seconds), address)
        except ValueError:
            return None


class LoadBalancer:
    def __init__(self, url: str) -> None:
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https") or not self._url.hostname or not self._url.port:
            raise ValueError(f"CUESTA_LOAD_BALANCER_URLS must list http(s)://HOST:PORT, not {url!r}")
        self.address = self._url.netloc
        self.is_monitored = True  # False from a pause until the next answered probe.
        self._heard_at = -inf
        self._has_failed_probe = False
        self._pause = NO_PAUSE
        self._resumption_stamp = -inf
        self._tls_context = None
        if self._url.scheme == "https":
            # A probe holds no secret, and the certificate has only the public name.
            self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            self._tls_context.check_hostname = False
            self._tls_context.verify_mode = ssl.CERT_NONE

    async def send_probes(self) -> None:
        """Return when the connection fails."""
        try:
            async with self._open_connection() as (reader, writer):
                while not writer.is_closing():
                    writer.write(_PROBE_REQUEST)
                    async with asyncio.timeout(SILENCE_TIMEOUT_S):
                        await reader.readuntil(b"\r\n\r\n")
                        self.record_stamp(float(await reader.readline()))
                    self.is_monitored, self._has_failed_probe = True, False
                    await asyncio.sleep(PROBE_INTERVAL_S)
        except ConnectionRefusedError:  # A load balancer that is not running holds no request.
            self._heard_at, self._has_failed_probe = time.monotonic(), False
        except (OSError, EOFError, ValueError):
            self._has_failed_probe = True

    async def request_checks(self, is_peer_silent: Callable[[], bool]) -> None:
        """Return when no peer is silent, or the connection fails."""
        if is_peer_silent():
            with suppress(OSError, EOFError):
                async with self._open_connection() as (reader, writer):
                    while is_peer_silent() and not writer.is_closing():
                        writer.write(_CHECK_REQUEST)
                        await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), _CHECK_TIMEOUT_S)
                        await asyncio.sleep(PROBE_INTERVAL_S)

    @asynccontextmanager
    async def _open_connection(self) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(
                self._url.hostname, self._url.port, ssl=self._tls_context
            )
        with closing(writer):
            yield reader, writer

    def record_stamp(self, forwarded_at: float) -> Pause | None:
        """Record that it runs. Return the pause in which a request with that stamp can have waited."""
        now = time.monotonic()
        is_first_probe = self._heard_at == -inf and not self._has_failed_probe
        if self.is_monitored and not is_first_probe and now - self._heard_at > SILENCE_TIMEOUT_S:
            self.is_monitored = False
            self._pause = Pause(self._heard_at, now, self._has_failed_probe)
            self._resumption_stamp = forwarded_at
        self._heard_at = now
        # The stamp identifies a request that was first sent to an unresponsive node.
        distance_s = min(now - self._pause.ended_at, abs(forwarded_at - self._resumption_stamp))
        return self._pause if distance_s <= BACKLOG_DURATION_S else None


class LoadBalancers:
    def __init__(self, urls: Sequence[str], peers: Peers) -> None:
        self._peers = peers
        self._by_address = {balancer.address: balancer for balancer in map(LoadBalancer, urls)}

    def start_probes(self, tasks: BackgroundTasks) -> None:
        for load_balancer in self._by_address.values():
            tasks.start_periodic(load_balancer.send_probes, PROBE_INTERVAL_S)
            request_checks = partial(load_balancer.request_checks, self._peers.is_any_silent)
            tasks.start_periodic(request_checks, PROBE_INTERVAL_S)

    def is_stamp_verified(self, stamp: Stamp) -> bool:
        """Return whether this node's probes show that the request did not wait for its load balancer."""
        known = self._by_address.get(stamp.address)
        return bool(known and not known.record_stamp(stamp.forwarded_at) and known.is_monitored)

    async def find_pause(self, stamp: Stamp, default: Pause | None) -> Pause | None:
        """Return the pause in which the request can have waited, or `default` for an unknown sender."""
        if (known := self._by_address.get(stamp.address)) is None:
            return default
        if (pause := known.record_stamp(stamp.forwarded_at)) is None:
            return None
        # A pause of this node interrupts its probes too.
        replies = await self._peers.call_reachable(STAMP_PROCEDURE, stamp, bool, LOOKUP_TIMEOUT_S)
        return None if any(replies.values()) else pause
