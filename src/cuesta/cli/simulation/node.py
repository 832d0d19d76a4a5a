"""The simulator's entry point for a backend node: the code of `cuesta serve` on a `SharedClock`."""

import os
from pathlib import Path

import typer

from cuesta.cli.operations.serve import serve
from cuesta.simulator.run.shared_clock import DIRECTORY_VARIABLE, SharedClock


def run_node() -> None:
    app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
    app.command()(serve)
    app([], obj=SharedClock(Path(os.environ[DIRECTORY_VARIABLE])))


if __name__ == "__main__":
    run_node()
