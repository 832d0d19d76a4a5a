"""Sends queue updates to each ranch's network server, and fails fast while that server is unavailable.

An update is never retried: its receive window closes within seconds, and the collar's next uplink produces a
newer one. The destination comes from configuration alone, never from a webhook.
"""

from collections.abc import Mapping
from urllib.parse import quote

from cuesta.integrations.dialect import Dialect, QueueApi, load_adapter, validate_api_key, validate_base_url
from cuesta.integrations.errors import NetworkServerError, NetworkServerUnavailableError
from cuesta.lorawan.events import QueueUpdate

# Consecutive failures that open the circuit breaker. Above 1, because rate limits can apply per device.
FAILURE_THRESHOLD = 5
# Bounds the sockets that a slow server can hold before the first timeout opens the circuit breaker.
MAX_CONCURRENT_UPDATES = 512
_RANCH_PLACEHOLDER = "{ranch_id}"


class _CircuitBreaker:
    """While open, admits one update at a time as a probe. The first successful probe closes it."""

    def __init__(self, api: QueueApi) -> None:
        self.api = api
        self._failure_count = 0
        self._in_flight_count = 0

    async def update_queue(self, update: QueueUpdate) -> None:
        limit = MAX_CONCURRENT_UPDATES if self._failure_count < FAILURE_THRESHOLD else 1
        if self._in_flight_count >= limit:
            raise NetworkServerUnavailableError(
                f"queue update not sent: {self._in_flight_count} in flight "
                f"after {self._failure_count} consecutive failures"
            )
        self._in_flight_count += 1
        try:
            await self.api.update_queue(update)
            self._failure_count = 0
        except NetworkServerUnavailableError:
            self._failure_count += 1
            raise
        finally:
            self._in_flight_count -= 1


class QueueClient:
    """Routes a ranch to `ranch_urls[ranch_id]`, or else to `url`, in which `{ranch_id}` is substituted.

    Raises ValueError for an invalid URL or key. Connections are opened on first use.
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
        self._breakers: dict[str, _CircuitBreaker] = {}

    async def update_queue(self, ranch_id: str, update: QueueUpdate) -> None:
        """Return once the server has stored `update`, or raise NetworkServerError within the timeout."""
        url = self._ranch_urls.get(ranch_id) or self._resolve_url(ranch_id)
        breaker = self._breakers.get(url)
        if breaker is None:
            breaker = self._breakers[url] = _CircuitBreaker(self._open_api(url, self._key, self._timeout_s))
        await breaker.update_queue(update)

    async def aclose(self) -> None:
        while self._breakers:
            _, breaker = self._breakers.popitem()
            await breaker.api.aclose()

    def _resolve_url(self, ranch_id: str) -> str:
        if self._url_template is None:
            raise NetworkServerError(f"no network server URL is configured for ranch {ranch_id!r}")
        url = self._url_template.replace(_RANCH_PLACEHOLDER, quote(ranch_id, safe=""))
        self._ranch_urls[ranch_id] = url
        return url
