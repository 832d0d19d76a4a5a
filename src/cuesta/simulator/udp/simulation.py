"""Runs a scenario behind a real network server: provisions and joins the fleet, runs it, and deletes it."""

import asyncio
import contextlib
import dataclasses
import secrets
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from cuesta.cluster.tasks import run_concurrently
from cuesta.integrations.application import ServerAccess
from cuesta.integrations.dialect import Dialect, load_adapter
from cuesta.integrations.management import open_application
from cuesta.lorawan.regions import REGIONS
from cuesta.simulator.report.model import Report
from cuesta.simulator.run.http_server import serve_application
from cuesta.simulator.run.options import RunObserver, RunOptions
from cuesta.simulator.run.simulation import run_simulation
from cuesta.simulator.scenario import Scenario, ScenarioError
from cuesta.simulator.udp.activation import activate_collars
from cuesta.simulator.udp.cell import UdpCell
from cuesta.simulator.udp.chirpstack_provisioning import provision_chirpstack
from cuesta.simulator.udp.forwarder import connect_forwarder
from cuesta.simulator.udp.inventory import generate_inventory
from cuesta.simulator.udp.mac import LoRaWanMac
from cuesta.simulator.udp.relay import WebhookRelay
from cuesta.simulator.udp.tts_provisioning import provision_tts
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.layout import CellLayout, build_layout


class ServerSettings(NamedTuple):
    access: ServerAccess
    owner_id: str  # The user (The Things Stack) or tenant (ChirpStack) that owns the simulated fleet.
    gateway_address: tuple[str, int]
    webhook_host: str  # A local address to which the server can connect.


class _ProvisionedCell(NamedTuple):
    application_id: str
    gateway_euis: dict[str, str]
    macs: dict[str, LoRaWanMac]


async def run_behind_server(
    settings: ServerSettings,
    scenario: Scenario,
    options: RunOptions,
    output_directory: Path,
    observer: RunObserver,
) -> Report:
    """Do what `run_simulation` does, behind a real server of the scenario's dialect."""
    scenario = _adapt_scenario(scenario)
    server = _RealServer(settings)
    start_lock = asyncio.Lock()
    async with contextlib.AsyncExitStack() as cleanup:
        observer.show_message("Registering and joining the simulated fleet")
        await run_concurrently(
            server.provision_cell(cleanup, scenario, layout, start_lock) for layout in build_layout(scenario)
        )
        mac = server.get_first_mac()
        observer.show_message(
            f"The server set an RX1 delay of {mac.rx1_delay_s} s and RX2 at SF{mac.rx2_spreading_factor}"
        )
        cleanup.callback(observer.show_message, "Deleting the simulated fleet")
        scenario = replace(
            scenario, radio=replace(scenario.radio, rx2_spreading_factor=mac.rx2_spreading_factor)
        )
        options = dataclasses.replace(options, is_accelerated=False, real_server=server)
        return await run_simulation(scenario, options, output_directory, observer)


def _adapt_scenario(scenario: Scenario) -> Scenario:
    """Make the scenario describe the real network, because the backend is configured from it."""
    if any(fault.target == "network_server" for fault in scenario.faults):
        raise ScenarioError('fault target "network_server" is not available with a real server')
    if scenario.networks or scenario.network_move:
        raise ScenarioError("[[networks]] and [network_move] are not available with a real server")
    settings = scenario.network_server
    is_enforced = settings.enforce_duty_cycle and settings.dialect == "tts"
    return replace(
        scenario,
        radio=replace(scenario.radio, max_downlinks_per_minute=0),
        network_server=replace(settings, enforce_duty_cycle=is_enforced),
    )


class _RealServer:
    """Implements `run.options.RealServer`. It is pickled to the workers with the collars' sessions."""

    def __init__(self, settings: ServerSettings) -> None:
        self.url = settings.access.url
        self.key = settings.access.key
        self.broker_url = settings.access.broker_url
        self._settings = settings
        self._cells: dict[int, _ProvisionedCell] = {}  # The key is the cell index.

    async def provision_cell(
        self,
        cleanup: contextlib.AsyncExitStack,
        scenario: Scenario,
        layout: CellLayout,
        start_lock: asyncio.Lock,
    ) -> None:
        settings = self._settings
        region = REGIONS[scenario.radio.region]
        inventory = generate_inventory(layout)
        provision = provision_tts if settings.access.dialect == Dialect.TTS else provision_chirpstack
        application_id = await provision(cleanup, settings.access, settings.owner_id, scenario, inventory)
        macs = [LoRaWanMac(identity, region.rx2_frequency_hz) for identity in inventory.identities]
        euis = inventory.activation_gateway_euis
        await run_concurrently(
            activate_collars(eui, settings.gateway_address, macs[index :: len(euis)], region, start_lock)
            for index, eui in enumerate(euis)
        )
        self._cells[layout.index] = _ProvisionedCell(
            application_id, inventory.gateway_euis, {mac.identity.dev_eui: mac for mac in macs}
        )

    def get_first_mac(self) -> LoRaWanMac:
        return next(mac for cell in self._cells.values() for mac in cell.macs.values())

    @contextlib.asynccontextmanager
    async def open_cell(
        self, context: CellContext, synchronize: Callable[[], float]
    ) -> AsyncIterator[UdpCell]:
        settings = self._settings
        token = secrets.token_hex(16)
        application_id, gateway_euis, macs = self._cells[context.layout.index]
        async with contextlib.AsyncExitStack() as stack:
            forwarders = {
                gateway_id: await stack.enter_async_context(connect_forwarder(eui, settings.gateway_address))
                for gateway_id, eui in gateway_euis.items()
            }
            cell = UdpCell(context, macs, forwarders, synchronize)
            relay = WebhookRelay(cell, load_adapter(settings.access.dialect).parse_webhook, token)
            relay_url = await stack.enter_async_context(serve_application(relay, settings.webhook_host))
            async with open_application(settings.access, application_id) as application:
                await application.register_webhook(
                    relay_url, token, context.scenario.network_server.webhook_format
                )
            yield cell
