"""Compares each network's p99 in one shared dawn with its p99 alone, as a deployment's default network.

Usage: python benchmarks/mixed_networks.py OUTPUT_DIRECTORY [TABLE.KEY=VALUE ...]
"""

import asyncio
import sys
from pathlib import Path

from msgspec.structs import replace

from cuesta.simulator.report.model import Report
from cuesta.simulator.run.options import RunOptions
from cuesta.simulator.run.simulation import run_simulation
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.scenario_loading import load_scenario


class _SilentObserver:
    def show_message(self, message: str) -> None:
        pass

    def show_progress(self, time_s: float, confirmed_count: int, assignment_count: int) -> None:
        pass


def select_part(scenario: Scenario, network_id: str) -> Scenario:
    ranch_ids = [
        each for each in scenario.fleet.list_ranch_ids() if scenario.get_network_id(each) == network_id
    ]
    fleet = replace(scenario.fleet, only_ranches=tuple(ranch_ids))
    return replace(scenario.select_network(network_id), networks=(), faults=(), fleet=fleet)


def run_scenario(scenario: Scenario, output_directory: Path) -> Report:
    report = asyncio.run(
        run_simulation(scenario, RunOptions(worker_count=4), output_directory, _SilentObserver())
    )
    p99s_s = {each.network_id: each.latency_s.p99 for each in report.networks}
    counts = f"{report.unconfirmed_count} unconfirmed, {len(report.violations)} violations"
    print(f"{output_directory.name}: p99 {p99s_s}, {counts}", flush=True)
    return report


def main() -> None:
    output_directory = Path(sys.argv[1])
    scenario = load_scenario("networks", sys.argv[2:])
    run_scenario(replace(scenario, faults=()), output_directory / "together")
    run_scenario(scenario, output_directory / "with-faults")
    for network_id in scenario.list_network_ids():
        run_scenario(select_part(scenario, network_id), output_directory / f"{network_id}-alone")


if __name__ == "__main__":
    main()
