"""Replaces the counter reads of uplinks that the gateways' broker shows to have had no answer."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from typing import TYPE_CHECKING

from cuesta.domain.clock import Clock
from cuesta.integrations.broker_address import validate_broker_url
from cuesta.integrations.errors import NetworkServerError
from cuesta.integrations.ranch_urls import RanchUrls
from cuesta.node.networks.table import NetworkTable
from cuesta.reconciler.airtime.gateways import Gateway
from cuesta.reconciler.airtime.other_downlinks import OtherDownlinks
from cuesta.service.logs import ThrottledWarning
from cuesta.service.networks import Network
from cuesta.service.runtime.tasks import BackgroundTasks

if TYPE_CHECKING:
    from cuesta.integrations.chirpstack.broker_monitor import BrokerMonitor

_RECONNECT_INTERVAL_S = 30.0


class _NetworkBrokers:
    """The monitors of one network, by broker URL."""

    def __init__(self, network: Network) -> None:
        self.urls = RanchUrls(network.broker_url, network.ranch_broker_urls, validate_broker_url)
        self.monitors: dict[str, BrokerMonitor] = {}
        self.tasks: list[asyncio.Task[None]] = []


class BrokerReports:
    """`handle_loss` gets the qualified id of a gateway whose answers the broker has not all reported."""

    def __init__(
        self, networks: NetworkTable, tasks: BackgroundTasks, clock: Clock, handle_loss: Callable[[str], None]
    ) -> None:
        self._networks = networks
        self._tasks = tasks
        self._clock = clock
        self._handle_loss = handle_loss
        self._brokers: dict[str, _NetworkBrokers] = {}  # The key is the network id.
        self._failure_warning = ThrottledWarning("broker_reports_unavailable")
        networks.listeners.append(self._close_monitors)

    async def drop_unanswered(
        self, ranch_id: str, downlinks: OtherDownlinks, dev_euis: list[str], requested_at: float
    ) -> list[str]:
        """Return those of `dev_euis` whose counters must still be read."""
        network = self._networks.by_id.get(downlinks.network_id)
        if not (dev_euis and network and (monitor := self._get_monitor(network, ranch_id))):
            return dev_euis

        def is_unanswered(device_address: str, gateways: Sequence[Gateway]) -> bool:
            is_complete = True
            for gateway in gateways:  # Each call can subscribe, so none is omitted.
                is_complete &= monitor.is_complete(network.find_local_gateway_id(gateway.gateway_id) or "")
            return is_complete and not monitor.has_command(device_address)

        await monitor.wait_for_commands()
        now = self._clock.get_time(ranch_id)
        return [
            dev_eui
            for dev_eui in dev_euis
            if not downlinks.clear_unanswered(dev_eui, is_unanswered, requested_at, now)
        ]

    def _get_monitor(self, network: Network, ranch_id: str) -> "BrokerMonitor | None":
        brokers = self._brokers.get(network.network_id)
        if brokers is None:
            brokers = self._brokers[network.network_id] = _NetworkBrokers(network)
        url = brokers.urls.get_url(ranch_id)
        if url and url not in brokers.monitors:
            from cuesta.integrations.chirpstack.broker_monitor import BrokerMonitor

            monitor = brokers.monitors[url] = BrokerMonitor(url, partial(self._report_loss, network))
            brokers.tasks.append(self._tasks.start(self._run_monitor(network, monitor)))
        return brokers.monitors.get(url or "")

    async def _run_monitor(self, network: Network, monitor: "BrokerMonitor") -> None:
        while True:
            try:
                await monitor.run_connection()
            except NetworkServerError as error:
                self._failure_warning.log(network_id=network.network_id, reason=str(error))
            await asyncio.sleep(_RECONNECT_INTERVAL_S)

    def _report_loss(self, network: Network, local_id: str) -> None:
        gateway_id = network.qualify_gateway_id(local_id)
        reason = f"gateway {gateway_id} has sent frames whose commands the broker has not delivered"
        self._failure_warning.log(network_id=network.network_id, reason=reason)
        self._handle_loss(gateway_id)

    def _close_monitors(self, network_ids: set[str]) -> None:
        for network_id in network_ids & self._brokers.keys():
            for task in self._brokers.pop(network_id).tasks:
                task.cancel()
