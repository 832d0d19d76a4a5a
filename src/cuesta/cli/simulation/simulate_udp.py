"""``cuesta simulate-udp``: run a scenario behind the user's own network server."""

import contextlib
from functools import partial
from typing import Annotated
from urllib.parse import urlsplit

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.server_options import (
    BrokerUrlOption,
    DialectOption,
    ServerKeyOption,
    ServerUrlOption,
    parse_access,
    translate_server_errors,
)
from cuesta.cli.simulation.simulate import (
    OutputOption,
    OverridesOption,
    ScenarioArgument,
    SeedOption,
    run_and_print,
    translate_simulator_errors,
)
from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.simulator.run.options import RunOptions
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.udp.simulation import ServerSettings, run_behind_server


def simulate_behind_server(
    scenario: ScenarioArgument,
    output_directory: OutputOption,
    dialect: DialectOption,
    server_url: ServerUrlOption,
    server_key: ServerKeyOption,
    owner: Annotated[
        str, typer.Option(help="The user id (tts) or tenant id (chirpstack) to own the simulated fleet.")
    ],
    gateway_address: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="The server's Semtech UDP listener.")
    ],
    webhook_host: Annotated[
        str, typer.Option(help="An IPv4 address of this machine to which the server can connect.")
    ] = LOOPBACK_HOST,
    broker_url: BrokerUrlOption = None,
    seed: SeedOption = None,
    overrides: OverridesOption = None,
) -> None:
    """Run a scenario in real time, with a real network server between the simulated gateways and the backend.

    It creates a temporary application, devices and gateways on the server, and deletes them at the end.
    """
    settings = ServerSettings(
        parse_access(dialect, server_url, server_key, broker_url),
        owner,
        _parse_address(gateway_address),
        webhook_host,
    )
    with translate_simulator_errors(), translate_server_errors():
        run_and_print(
            load_scenario(scenario, [*(overrides or ()), f"network_server.dialect={dialect}"], seed),
            RunOptions(),
            output_directory,
            partial(run_behind_server, settings),
        )


def _parse_address(address: str) -> tuple[str, int]:
    with contextlib.suppress(ValueError):
        parts = urlsplit(f"//{address}")
        if parts.hostname and parts.port:
            return parts.hostname, parts.port
    raise CommandError(f"--gateway-address {address!r} is not of the form HOST:PORT")
