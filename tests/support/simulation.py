"""Runs the simulator against a real cluster."""

import contextlib
import re
import subprocess
import sys
from pathlib import Path

from cuesta.simulator.run.options import RunOptions
from cuesta.simulator.run.simulation import run_simulation
from cuesta.simulator.scenario_loading import load_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "system" / "scenarios"
CUESTA_COMMAND = [sys.executable, "-m", "cuesta"]


class PrintingObserver:
    def show_message(self, message):
        print(message)

    def show_progress(self, time_s, confirmed_count, assignment_count):
        assert confirmed_count <= assignment_count


async def run_scenario(name, output_directory, overrides=(), **options):
    """Run a scenario of SCENARIO_DIRECTORY or a packaged one, and return its report."""
    path = SCENARIO_DIRECTORY / f"{name}.toml"
    scenario = load_scenario(path if path.exists() else name, overrides)
    return await run_simulation(scenario, RunOptions(**options), output_directory, PrintingObserver())


def assert_success(report):
    assert report.violations == [], report.violations
    assert report.unconfirmed_count == 0
    assert report.assignment_count > report.unreachable_count


@contextlib.contextmanager
def start_cuesta(*arguments):
    with subprocess.Popen(
        [*CUESTA_COMMAND, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def read_until(process, pattern):
    return next(match for line in process.stdout if (match := re.search(pattern, line)))
