"""Sends queue updates to each ranch's network server, and fails fast while they cannot succeed.

An update is never retried: its receive window closes within seconds, and the collar's next uplink produces a
newer one. The destination comes from configuration alone, never from a webhook.
"""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from typing import cast
from urllib.parse import quote

from cuesta.integrations.dialect import (
    CounterApi,
    Dialect,
    QueueApi,
    load_adapter,
    validate_api_key,
    validate_base_url,
)
from cuesta.integrations.errors import NetworkServerError, NetworkServerUnavailableError, RateLimitedError
from cuesta.lorawan.events import DownlinkCounters, QueueUpdate

# Consecutive failures that open a circuit breaker. Above 1, because rate limits can apply per device.
FAILURE_THRESHOLD = 5
# These bound the sockets that a slow server can hold. At 2 s per update, one node then sends 2,000 a second.
MAX_UPDATES_PER_SERVER = 4096
MAX_UPDATES_PER_APPLICATION = 2048
_RANCH_PLACEHOLDER = "{ranch_id}"


@dataclass(slots=True)
class _CircuitBreaker:
    """While open, admits one update at a time as a probe. The first successful probe closes it."""

    max_in_flight_count: int = MAX_UPDATES_PER_APPLICATION
    failure_count: int = 0
    in_flight_count: int = 0

    def check_capacity(self, error_type: type[NetworkServerError]) -> None:
        limit = self.max_in_flight_count if self.failure_count < FAILURE_THRESHOLD else 1
        if self.in_flight_count >= limit:
            raise error_type(
                f"queue update not sent: {self.in_flight_count} in flight "
                f"after {self.failure_count} consecutive failures"
            )


class _Server:
    """An outage opens the server's circuit breaker. A rate limit opens only that of its application."""

    def __init__(self, api: QueueApi) -> None:
        self.api = api
        self._breaker = _CircuitBreaker(MAX_UPDATES_PER_SERVER)
        self._application_breakers: defaultdict[str, _CircuitBreaker] = defaultdict(_CircuitBreaker)
        # The devices with an update in flight, each with the wake-up of the update that waits for it.
        self._successors: dict[str, asyncio.Future[None] | None] = {}

    async def update_queue(self, ranch_id: str, update: QueueUpdate) -> None:
        """An update can take several requests, so those of one device are serialized."""
        address = update.queue_address
        while address in self._successors:
            await self._wait_for_device(address)
        server = self._breaker
        application = self._application_breakers[self.api.get_application_id(address) or ranch_id]
        server.check_capacity(NetworkServerUnavailableError)
        application.check_capacity(RateLimitedError)
        self._successors[address] = None
        server.in_flight_count += 1
        application.in_flight_count += 1
        try:
            await self.api.update_queue(update)
            server.failure_count = application.failure_count = 0
        except RateLimitedError:
            server.failure_count = 0
            application.failure_count += 1
            raise
        except NetworkServerUnavailableError:
            server.failure_count += 1
            raise
        finally:
            server.in_flight_count -= 1
            application.in_flight_count -= 1
            if (successor := self._successors.pop(address)) and not successor.done():
                successor.set_result(None)

    async def _wait_for_device(self, address: str) -> None:
        if (superseded := self._successors[address]) and not superseded.done():
            superseded.set_exception(NetworkServerError("queue update not sent: a newer one superseded it"))
        wakeup = self._successors[address] = asyncio.Future()
        await wakeup


class QueueClient:
    """Routes a ranch to `ranch_urls[ranch_id]`, or else to `url`, in which `{ranch_id}` is substituted.

    `timeout_s` applies to each request. Raises ValueError for an invalid URL or key.
    Connections are opened on first use.
    """

    def __init__(
        self,
        dialect: Dialect,
        url: str | None,
        ranch_urls: Mapping[str, str],
        key: str,
        timeout_s: float,
    ) -> None:
        self._open_api = load_adapter(dialect).open_api
        self._url_template = None if url is None else validate_base_url(url)
        self._ranch_urls = {ranch_id: validate_base_url(value) for ranch_id, value in ranch_urls.items()}
        self._key = validate_api_key(key) if url or ranch_urls else key
        self._timeout_s = timeout_s
        self._servers: dict[str, _Server] = {}

    async def update_queue(self, ranch_id: str, update: QueueUpdate) -> None:
        """Return once the server has stored `update`, or raise NetworkServerError."""
        await self._get_server(ranch_id).update_queue(ranch_id, update)

    async def fetch_counters(self, ranch_id: str, dev_eui: str) -> DownlinkCounters:
        return await cast(CounterApi, self._get_server(ranch_id).api).fetch_counters(dev_eui)

    def _get_server(self, ranch_id: str) -> _Server:
        url = self._ranch_urls.get(ranch_id) or self._resolve_url(ranch_id)
        server = self._servers.get(url)
        if server is None:
            server = self._servers[url] = _Server(self._open_api(url, self._key, self._timeout_s))
        return server

    async def aclose(self) -> None:
        while self._servers:
            _, server = self._servers.popitem()
            await server.api.aclose()

    def _resolve_url(self, ranch_id: str) -> str:
        if self._url_template is None:
            raise NetworkServerError(f"no network server URL is configured for ranch {ranch_id!r}")
        url = self._url_template.replace(_RANCH_PLACEHOLDER, quote(ranch_id, safe=""))
        self._ranch_urls[ranch_id] = url
        return url
