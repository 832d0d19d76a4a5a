"""``cuesta demo``: a short dawn rush, or a simulated fleet behind the web console."""

import asyncio
import contextlib
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.output import stderr, stdout
from cuesta.cli.simulation.simulate import run_and_print, translate_simulator_errors
from cuesta.simulator.run.interactive import start_interactive_fleet
from cuesta.simulator.run.options import RunOptions
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.scenario_loading import load_scenario

_INTERACTIVE_OVERRIDES = [
    "warmup_s=0",
    "animals.approaches_per_day=12",
    'collar.firmware_versions=["3.0.1", "3.1.0"]',
    "collar.weak_battery_fraction=0.01",
]


def run_demo(
    output_directory: Annotated[
        Path | None,
        typer.Option("--output", help="Receives the report.", show_default="a new temporary directory"),
    ] = None,
    interactive: Annotated[
        bool, typer.Option("--interactive", help="Keep a simulated fleet running behind the web console.")
    ] = False,
    speed: Annotated[
        int, typer.Option(min=1, max=100, help="Maximum simulated seconds per second, with --interactive.")
    ] = 30,
) -> None:
    """Run a reduced dawn rush, with a redraw and a killed node, against a new local cluster."""
    scenario = load_scenario("demo", _INTERACTIVE_OVERRIDES if interactive else [])
    with translate_simulator_errors():
        if interactive:
            with contextlib.suppress(KeyboardInterrupt):
                asyncio.run(_run_interactively(scenario, speed))
        else:
            run_and_print(
                scenario, RunOptions(), output_directory or Path(tempfile.mkdtemp(prefix="cuesta-demo-"))
            )


async def _run_interactively(scenario: Scenario, speed: int) -> None:
    stderr.print("Starting the cluster")
    async with start_interactive_fleet(scenario, load_scenario("demo-records", [])) as fleet:
        cluster = fleet.cluster
        ranch_id = scenario.fleet.list_ranch_ids()[0]
        ranch_token = await fleet.client.select_ranch(ranch_id).create_token("Demo farmer")
        stdout.print(
            f"Console: {cluster.url}/console/#token={cluster.secrets.admin_token}\n"
            f"That link signs in as the administrator. Token of {ranch_id}: {ranch_token.token}\n\n"
            "To create your own ranch and log in to it, run this in another terminal:\n"
            f"  cuesta init la-loma --time-zone Europe/Madrid --data-dir {cluster.manifest_path.parent}\n\n"
            f"Time runs at up to {speed}x. Collars that you register are simulated once their ranch has a "
            "paddock or a fence.\nPress Ctrl+C to stop; all data is then deleted.\n",
            soft_wrap=True,
        )
        await fleet.simulate_collars(speed, stderr.print)
