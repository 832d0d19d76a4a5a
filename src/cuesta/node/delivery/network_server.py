"""A node's calls to the network server's API, with their metrics and logs."""

from collections.abc import AsyncGenerator, Iterable
from functools import partial
from urllib.parse import urljoin, urlsplit

from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import (
    NetworkServerError,
    NetworkServerUnavailableError,
    QueueOccupiedError,
    RateLimitedError,
    ServiceRefusedError,
)
from cuesta.integrations.multicast_client import MulticastClient
from cuesta.integrations.queue_client import QueueClient
from cuesta.integrations.reachability import ServerProbe
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.multicast import MulticastFrame
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog, GatewayHour, GatewayLog
from cuesta.node.observability.metrics import Metrics
from cuesta.reconciler.downlinks.machine import Signal
from cuesta.service.logs import ThrottledWarning
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.settings import NodeSettings

# The timeout applies to each request. With the recommended RX1 delay, an enqueue that takes longer has missed
# both receive windows.
ENQUEUE_TIMEOUT_S = 5.5


def _convert_error(error: NetworkServerError) -> Signal:
    if isinstance(error, QueueOccupiedError):
        return Signal.QUEUE_OCCUPIED
    if isinstance(error, ServiceRefusedError | RateLimitedError):
        return Signal.WRITE_REFUSED
    return Signal.WRITE_UNANSWERED if isinstance(error, NetworkServerUnavailableError) else Signal.REJECTED


class NetworkServer:
    def __init__(self, settings: NodeSettings, tasks: BackgroundTasks, metrics: Metrics) -> None:
        dialect = Dialect(settings.delivery.network_server)
        key = settings.network_server_key
        url, ranch_urls = settings.network_server_url, settings.network_server_urls
        self.multicast = MulticastClient(
            dialect,
            url,
            ranch_urls,
            key,
            ENQUEUE_TIMEOUT_S,
            region=settings.delivery.region,
            broker_url=settings.gateway_broker_url,
            ranch_broker_urls=settings.gateway_broker_urls,
            max_eirp_dbm=settings.delivery.max_eirp_dbm,
        )
        self._queues = QueueClient(dialect, url, ranch_urls, key, ENQUEUE_TIMEOUT_S)
        self.probes: dict[str, ServerProbe] = {}  # The key is a name that is the same on every node.
        self._probed_urls: set[str] = set()
        self._configured_ranch_ids = ranch_urls.keys()
        self._unprobed_ranch_ids = sorted(ranch_urls)
        self._has_host_per_ranch = "{" in urlsplit(url or "").netloc
        self._create_probe = partial(ServerProbe, dialect, key=key)
        # Group frames go through the broker, without the server's knowledge.
        self.has_broker = bool(settings.gateway_broker_url or settings.gateway_broker_urls)
        self._tasks = tasks
        self._enqueued_counter = metrics.queue_updates.labels("enqueued")
        self._removed_counter = metrics.queue_updates.labels("removed")
        self._failed_counter = metrics.queue_updates.labels("failed")
        self._sent_frame_counter = metrics.group_frames.labels("sent")
        self._refused_frame_counter = metrics.group_frames.labels("refused")
        self._failure_warning = ThrottledWarning("queue_update_failed")

    async def send_request(
        self, ranch_id: str, request: QueueUpdate | MulticastFrame
    ) -> tuple[Signal, str | None]:
        """Return the result as a signal for the downlink, and any error message."""
        is_removal = request.payload is None
        try:
            if isinstance(request, QueueUpdate):
                await self._queues.update_queue(ranch_id, request)
            else:
                await self._send_group_frame(ranch_id, request)
        except NetworkServerError as error:
            if not (is_removal and isinstance(error, QueueOccupiedError)):
                self._failed_counter.inc()
                self._failure_warning.log(ranch_id=ranch_id, reason=str(error))
            return _convert_error(error), str(error)
        (self._removed_counter if is_removal else self._enqueued_counter).inc()
        return Signal.WRITE_ACCEPTED, None

    async def _send_group_frame(self, ranch_id: str, frame: MulticastFrame) -> None:
        with self._refused_frame_counter.count_exceptions(NetworkServerError):
            await self.multicast.send_frame(ranch_id, frame)
        self._sent_frame_counter.inc()

    def get_url(self, ranch_id: str) -> str | None:
        return self._queues.get_url(ranch_id)

    def add_probes(self, new_ranch_ids: Iterable[str]) -> None:
        """Add one probe for each host. Nodes can reach a server by different addresses."""
        first_ranch_ids: dict[str, str] = {}
        for ranch_id in (*self._unprobed_ranch_ids, *new_ranch_ids):
            if url := self.get_url(ranch_id):
                first_ranch_ids.setdefault(url, ranch_id)
        self._unprobed_ranch_ids = []
        for url, ranch_id in first_ranch_ids.items():
            if (host_url := urljoin(url, "/").rstrip("/")) not in self._probed_urls:
                self._probed_urls.add(host_url)
                is_default = not (self._has_host_per_ranch or ranch_id in self._configured_ranch_ids)
                name = "the network server" if is_default else f"the network server of {ranch_id}"
                self.probes[name] = self._create_probe(host_url)

    async def fetch_counters(
        self, ranch_id: str, dev_euis: list[str]
    ) -> list[DownlinkCounters | NetworkServerError]:
        """Return the counters of a prefix of `dev_euis`, from the server of `ranch_id`."""
        try:
            results = await self._queues.fetch_counters(ranch_id, dev_euis)
        except NetworkServerError as error:
            results = [error]
        for result in results:
            if isinstance(result, NetworkServerError):
                self._tasks.record_failure("fetch_counters", result)
        return results

    async def fetch_frame_log(self, ranch_id: str, dev_eui: str) -> FrameLog:
        try:
            return await self._queues.fetch_frame_log(ranch_id, dev_eui)
        except NetworkServerError as error:
            self._tasks.record_failure("fetch_frame_log", error, ranch_id=ranch_id)
            return FrameLog()

    async def fetch_gateway_hours(
        self, ranch_id: str, gateway_id: str, start: float, end: float
    ) -> list[GatewayHour] | None:
        """Return None if the server is unavailable, and no hours if it refuses the request."""
        try:
            return await self._queues.fetch_gateway_hours(ranch_id, gateway_id, start, end)
        except NetworkServerError as error:
            self._tasks.record_failure("fetch_gateway_hours", error, ranch_id=ranch_id)
            return None if isinstance(error, NetworkServerUnavailableError | RateLimitedError) else []

    async def fetch_gateway_log(self, ranch_id: str, gateway_id: str) -> GatewayLog | None:
        """Return None if the log cannot be read."""
        try:
            return await self._queues.fetch_gateway_log(ranch_id, gateway_id)
        except NetworkServerError as error:
            self._tasks.record_failure("fetch_gateway_log", error, ranch_id=ranch_id)
            return None

    def follow_gateway_log(self, ranch_id: str, gateway_id: str) -> AsyncGenerator[GatewayLog, None]:
        """The generator raises NetworkServerError if the stream fails."""
        return self._queues.follow_gateway_log(ranch_id, gateway_id)

    async def fetch_gateway_use(self, ranch_id: str, gateway_id: str, dev_eui: str) -> bool | None:
        """Return None if the server does not say, as for another tenant's gateway. That is no failure."""
        try:
            return await self._queues.fetch_gateway_use(ranch_id, gateway_id, dev_eui)
        except NetworkServerError:
            return None

    async def aclose(self) -> None:
        for probe in self.probes.values():
            probe.close()
        await self._queues.aclose()
        await self.multicast.aclose()
