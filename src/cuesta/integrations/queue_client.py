"""Sends queue updates to each ranch's network server, and fails fast while they cannot succeed.

An update is never retried: its receive window closes within seconds, and the collar's next uplink produces a
newer one. The destination comes from configuration alone, never from a webhook.
"""

from collections import defaultdict
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import TypeVar, cast

from cuesta.integrations.dialect import (
    Dialect,
    QueueApi,
    RecordsApi,
    TotalsApi,
    load_adapter,
    validate_api_key,
    validate_base_url,
)
from cuesta.integrations.errors import (
    NetworkServerError,
    NetworkServerUnavailableError,
    PermissionDeniedError,
    RateLimitedError,
    ServiceRefusedError,
)
from cuesta.integrations.ranch_urls import RanchUrls
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog, GatewayHour, GatewayLog, GatewayTotals

# This many consecutive failures open a circuit breaker. The threshold is above 1, because rate limits can
# apply per device.
FAILURE_THRESHOLD = 5
# These bound the sockets that a slow server can hold. At 2 s per update, one node then sends 2,000 a second.
MAX_UPDATES_PER_SERVER = 4096
MAX_UPDATES_PER_APPLICATION = 2048

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")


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
                f"request not sent: {self.in_flight_count} in flight "
                f"after {self.failure_count} consecutive failures"
            )


class _Server:
    """An outage opens the server's circuit breaker. A rate limit opens only that of its application."""

    def __init__(self, api: QueueApi) -> None:
        self.api = api
        self._breaker = _CircuitBreaker(MAX_UPDATES_PER_SERVER)
        self._application_breakers: defaultdict[str, _CircuitBreaker] = defaultdict(_CircuitBreaker)

    def is_failing(self, application_id: str) -> bool:
        application = self._application_breakers[application_id]
        return max(self._breaker.failure_count, application.failure_count) >= FAILURE_THRESHOLD

    async def call_api(
        self,
        application_id: str,
        send_request: Callable[[_Argument], Awaitable[_Result]],
        argument: _Argument,
    ) -> _Result:
        server = self._breaker
        application = self._application_breakers[application_id]
        server.check_capacity(ServiceRefusedError)
        application.check_capacity(RateLimitedError)
        server.in_flight_count += 1
        application.in_flight_count += 1
        try:
            result = await send_request(argument)
            server.failure_count = application.failure_count = 0
            return result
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


class QueueClient:
    """This client routes a ranch to `ranch_urls[ranch_id]`, or else to `url`, in which `{ranch_id}` is
    substituted.

    `timeout_s` applies to each request. The constructor raises ValueError for an invalid URL or key.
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
        self._urls = RanchUrls(url, ranch_urls, validate_base_url)
        self._key = validate_api_key(key) if url or ranch_urls else key
        self._timeout_s = timeout_s
        self._servers: dict[tuple[str, str], _Server] = {}  # The key is the URL and the purpose.

    async def update_queue(self, ranch_id: str, update: QueueUpdate) -> None:
        """Send the one request of `update`, or raise NetworkServerError."""
        server = self._get_server(ranch_id)
        api = server.api
        application_id = api.get_application_id(update.queue_address) or ranch_id
        send_update = api.clear_queue if update.payload is None else api.enqueue_item
        await server.call_api(application_id, send_update, update)

    def get_url(self, ranch_id: str) -> str | None:
        return self._urls.get_url(ranch_id)

    async def fetch_counters(
        self, ranch_id: str, dev_euis: list[str]
    ) -> list[DownlinkCounters | NetworkServerError]:
        """Read `dev_euis` from the server of `ranch_id`, or only the first of them while it is failing.

        Reads have their own connection and circuit breaker, so that no enqueue waits for one.
        """
        server = self._get_server(ranch_id, purpose="counters")

        async def fetch_batch(batch: list[str]) -> list[DownlinkCounters | NetworkServerError]:
            results = await cast(RecordsApi, server.api).fetch_counters(batch)
            errors = [result for result in results if isinstance(result, NetworkServerError)]
            if len(errors) == len(results) and not isinstance(errors[0], PermissionDeniedError):
                raise errors[0]
            return results

        return await server.call_api("", fetch_batch, dev_euis[:1] if server.is_failing("") else dev_euis)

    async def fetch_frame_log(self, ranch_id: str, dev_eui: str) -> FrameLog:
        server = self._get_server(ranch_id, purpose="records")
        return await server.call_api(ranch_id, cast(RecordsApi, server.api).fetch_frame_log, dev_eui)

    async def fetch_gateway_hours(
        self, ranch_id: str, gateway_id: str, start: float, end: float
    ) -> list[GatewayHour]:
        api = cast(RecordsApi, self._get_server(ranch_id, purpose="records").api)
        return await api.fetch_gateway_hours(gateway_id, start, end)

    async def fetch_gateway_log(self, ranch_id: str, gateway_id: str) -> GatewayLog:
        api = cast(RecordsApi, self._get_server(ranch_id, purpose="records").api)
        return await api.fetch_gateway_log(gateway_id)

    def follow_gateway_log(self, ranch_id: str, gateway_id: str) -> AsyncGenerator[GatewayLog, None]:
        """These streams have their own connection, because a server limits the streams of each."""
        api = cast(RecordsApi, self._get_server(ranch_id, purpose="followed logs").api)
        return api.follow_gateway_log(gateway_id)

    async def fetch_gateway_use(self, ranch_id: str, gateway_id: str, dev_eui: str) -> bool:
        api = cast(RecordsApi, self._get_server(ranch_id, purpose="records").api)
        return await api.fetch_gateway_use(gateway_id, dev_eui)

    async def fetch_gateway_totals(self, ranch_id: str, gateway_id: str) -> GatewayTotals:
        api = cast(TotalsApi, self._get_server(ranch_id, purpose="records").api)
        return await api.fetch_gateway_totals(gateway_id)

    def _get_server(self, ranch_id: str, purpose: str = "queues") -> _Server:
        url = self._urls.get_url(ranch_id)
        if url is None:
            raise NetworkServerError(f"no network server URL is configured for ranch {ranch_id!r}")
        server = self._servers.get((url, purpose))
        if server is None:
            server = self._servers[url, purpose] = _Server(self._open_api(url, self._key, self._timeout_s))
        return server

    async def aclose(self) -> None:
        while self._servers:
            _, server = self._servers.popitem()
            await server.api.aclose()
