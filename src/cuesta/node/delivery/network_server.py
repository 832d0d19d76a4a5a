"""A node's calls to the network server's API, with their metrics and logs."""

from collections.abc import AsyncGenerator, Iterable
from functools import partial
from urllib.parse import urljoin, urlsplit

from cuesta.domain.clock import Clock
from cuesta.domain.network_ids import DEFAULT_NETWORK_ID, split_qualified_id
from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import (
    NetworkServerError,
    NetworkServerUnavailableError,
    NotFoundError,
    QueueOccupiedError,
    RateLimitedError,
    ServiceRefusedError,
)
from cuesta.integrations.reachability import ServerProbe
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.multicast import MulticastFrame
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog, GatewayHour, GatewayLog, GatewayTotals
from cuesta.node.networks.clients import NetworkClients
from cuesta.node.networks.rate_limits import RateLimits
from cuesta.node.networks.relay import Relay, RequestResult, ServerKey
from cuesta.node.networks.table import NetworkTable
from cuesta.node.observability.metrics import Metrics
from cuesta.reconciler.downlinks.machine import Signal
from cuesta.service.logs import ThrottledWarning
from cuesta.service.runtime.clock import SystemClock
from cuesta.service.runtime.tasks import BackgroundTasks


def _convert_error(error: NetworkServerError) -> Signal:
    if isinstance(error, QueueOccupiedError):
        return Signal.QUEUE_OCCUPIED
    if isinstance(error, ServiceRefusedError | RateLimitedError):
        return Signal.WRITE_REFUSED
    return Signal.WRITE_UNANSWERED if isinstance(error, NetworkServerUnavailableError) else Signal.REJECTED


class NetworkServer:
    def __init__(
        self, networks: NetworkTable, tasks: BackgroundTasks, metrics: Metrics, clock: Clock | None = None
    ) -> None:
        self.networks = networks
        self.relay: Relay | None = None
        self.multicast = self._clients = NetworkClients(networks, tasks)
        self._rate_limits = RateLimits(self._clients.update_queue, clock or SystemClock())
        self._network_failures = metrics.network_failures
        default = networks.by_id[DEFAULT_NETWORK_ID]
        dialect, key = Dialect(default.delivery.network_server), default.key
        url, ranch_urls = default.url, default.ranch_urls
        self.probes: dict[str, ServerProbe] = {}  # The key is a name that is the same on every node.
        self._probed_urls: set[str] = set()
        self._configured_ranch_ids = ranch_urls.keys()
        self._unprobed_ranch_ids = sorted(ranch_urls)
        self._has_host_per_ranch = "{" in urlsplit(url or "").netloc
        self._create_probe = partial(ServerProbe, dialect, key=key)
        self._tasks = tasks
        self._enqueued_counter = metrics.queue_updates.labels("enqueued")
        self._removed_counter = metrics.queue_updates.labels("removed")
        self._failed_counter = metrics.queue_updates.labels("failed")
        self._sent_frame_counter = metrics.group_frames.labels("sent")
        self._refused_frame_counter = metrics.group_frames.labels("refused")
        self._failure_warning = ThrottledWarning("queue_update_failed")

    async def send_request(
        self, ranch_id: str, request: QueueUpdate | MulticastFrame, may_relay: bool = True
    ) -> RequestResult:
        """Return the result as a signal for the downlink, and any error message."""
        if (
            (relay := self.relay)
            and relay.unreachable_servers
            and may_relay
            and isinstance(request, QueueUpdate)
            and self._identify_server(ranch_id, request) in relay.unreachable_servers
            and (result := await relay.send_update(ranch_id, request))
        ):
            return result
        is_removal = request.payload is None
        try:
            if isinstance(request, QueueUpdate):
                await self._rate_limits.update_queue(ranch_id, request)
            else:
                await self._send_group_frame(ranch_id, request)
        except NetworkServerError as error:
            if not (is_removal and isinstance(error, QueueOccupiedError)):
                self._record_failure(ranch_id, request, error)
            return _convert_error(error), str(error)
        (self._removed_counter if is_removal else self._enqueued_counter).inc()
        return Signal.WRITE_ACCEPTED, None

    def _record_failure(
        self, ranch_id: str, request: QueueUpdate | MulticastFrame, error: NetworkServerError
    ) -> None:
        server = network_id, _ = self._identify_server(ranch_id, request)
        self._failed_counter.inc()
        self._network_failures.labels(network_id).inc()
        self._failure_warning.log(network_id=network_id, ranch_id=ranch_id, reason=str(error))
        if self.relay and isinstance(error, NetworkServerUnavailableError):
            self.relay.record_failure(server)

    def _identify_server(self, ranch_id: str, request: QueueUpdate | MulticastFrame) -> ServerKey:
        if isinstance(request, QueueUpdate):
            network_id, _ = split_qualified_id(request.queue_address)
        else:
            network_id = self.networks.get_ranch_network(ranch_id).network_id
        return network_id, self.get_url(network_id, ranch_id)

    async def is_reachable(self, probe_name: str) -> bool:
        """With other networks, `relay` serves the default one, so that their ranches do not move."""
        return len(self.networks.by_id) > 1 or await self.probes[probe_name].is_reachable()

    async def _send_group_frame(self, ranch_id: str, frame: MulticastFrame) -> None:
        with self._refused_frame_counter.count_exceptions(NetworkServerError):
            await self.multicast.send_frame(ranch_id, frame)
        self._sent_frame_counter.inc()

    def get_url(self, network_id: str, ranch_id: str) -> str | None:
        is_deleted = network_id not in self.networks.by_id
        return None if is_deleted else self._clients.get_queue_client(network_id).get_url(ranch_id)

    def add_probes(self, new_ranch_ids: Iterable[str]) -> None:
        """Add a probe for each host of the default network. Nodes can reach one by different addresses."""
        first_ranch_ids: dict[str, str] = {}
        for ranch_id in (*self._unprobed_ranch_ids, *new_ranch_ids):
            if url := self.get_url(DEFAULT_NETWORK_ID, ranch_id):
                first_ranch_ids.setdefault(url, ranch_id)
        self._unprobed_ranch_ids = []
        for url, ranch_id in first_ranch_ids.items():
            if (host_url := urljoin(url, "/").rstrip("/")) not in self._probed_urls:
                self._probed_urls.add(host_url)
                is_default = not (self._has_host_per_ranch or ranch_id in self._configured_ranch_ids)
                name = "the network server" if is_default else f"the network server of {ranch_id}"
                self.probes[name] = self._create_probe(host_url)

    async def fetch_counters(
        self, network_id: str, ranch_id: str, dev_euis: list[str]
    ) -> list[DownlinkCounters | NetworkServerError]:
        """Return the counters of a prefix of `dev_euis`, from the server of `ranch_id`."""
        try:
            results = await self._clients.get_queue_client(network_id).fetch_counters(ranch_id, dev_euis)
        except NetworkServerError as error:
            results = [error]
        for result in results:
            if isinstance(result, NetworkServerError):
                self._tasks.record_failure("fetch_counters", result)
        return results

    async def fetch_frame_log(self, network_id: str, ranch_id: str, dev_eui: str) -> FrameLog:
        try:
            log = await self._clients.get_queue_client(network_id).fetch_frame_log(ranch_id, dev_eui)
        except NetworkServerError as error:
            self._tasks.record_failure("fetch_frame_log", error, ranch_id=ranch_id)
            return FrameLog()
        if network := self.networks.by_id.get(network_id):
            for frame in (*log.join_accepts, *log.answers):
                frame.gateway_id = network.qualify_gateway_id(frame.gateway_id)
        return log

    async def fetch_gateway_hours(
        self, ranch_id: str, gateway_id: str, start: float, end: float
    ) -> list[GatewayHour] | None:
        """Return None if the server is unavailable, and no hours if it refuses the request."""
        try:
            queues, local_id = self._clients.locate_gateway(gateway_id)
            return await queues.fetch_gateway_hours(ranch_id, local_id, start, end)
        except NetworkServerError as error:
            self._tasks.record_failure("fetch_gateway_hours", error, ranch_id=ranch_id)
            return None if isinstance(error, NetworkServerUnavailableError | RateLimitedError) else []

    async def fetch_gateway_log(self, ranch_id: str, gateway_id: str) -> GatewayLog | None:
        """Return None if the log cannot be read."""
        try:
            queues, local_id = self._clients.locate_gateway(gateway_id)
            return await queues.fetch_gateway_log(ranch_id, local_id)
        except NetworkServerError as error:
            self._tasks.record_failure("fetch_gateway_log", error, ranch_id=ranch_id)
            return None

    def follow_gateway_log(self, ranch_id: str, gateway_id: str) -> AsyncGenerator[GatewayLog, None]:
        """The generator raises NetworkServerError if the stream fails."""
        queues, local_id = self._clients.locate_gateway(gateway_id)
        return queues.follow_gateway_log(ranch_id, local_id)

    async def fetch_gateway_use(self, ranch_id: str, gateway_id: str, dev_eui: str) -> bool | None:
        """Return None if the server does not say, as for another tenant's gateway. That is no failure."""
        try:
            queues, local_id = self._clients.locate_gateway(gateway_id)
            return await queues.fetch_gateway_use(ranch_id, local_id, dev_eui)
        except NetworkServerError:
            return None

    async def fetch_gateway_totals(
        self, network_id: str, ranch_id: str, local_id: str
    ) -> GatewayTotals | None:
        """Return None if they cannot be read. A gateway that is not connected is no failure."""
        try:
            return await self._clients.get_queue_client(network_id).fetch_gateway_totals(ranch_id, local_id)
        except NetworkServerError as error:
            if not isinstance(error, NotFoundError):
                self._tasks.record_failure("fetch_gateway_totals", error, network_id=network_id)
            return None

    async def aclose(self) -> None:
        for probe in self.probes.values():
            probe.close()
        await self._clients.aclose()
