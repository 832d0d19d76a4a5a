"""The long run of the model-based test: `python -m tests.model --help`."""

import asyncio
import tempfile
import time
from collections import Counter
from pathlib import Path

import typer

from tests.model.backend import start_backend
from tests.model.generator import (
    AreaReleaseStepGenerator,
    RegroupingStepGenerator,
    RestoreStepGenerator,
    StepGenerator,
)
from tests.model.runner import parse_steps

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command("run")
def run_sequences(
    first_seed: int = 0,
    sequence_count: int = 100,
    step_count: int = 100,
    process_count: int = 2,
    minimization_timeout_s: float = 60,
    frequent_restores: bool = False,
    frequent_regroupings: bool = False,
    area_releases: bool = False,
):
    """Run one random sequence for each seed, and print each failure in minimized form."""

    async def run_on_backend():
        with tempfile.TemporaryDirectory() as directory:
            async with start_backend(Path(directory)) as backend:
                return await backend.run_seeds(seeds, step_count, minimization_timeout_s, generator_type)

    async def run_on_backends():
        return await asyncio.gather(*(run_on_backend() for _ in range(process_count)))

    generator_type = RegroupingStepGenerator if frequent_regroupings else StepGenerator
    generator_type = RestoreStepGenerator if frequent_restores else generator_type
    generator_type = AreaReleaseStepGenerator if area_releases else generator_type
    started_at = time.monotonic()
    seeds = iter(range(first_seed, first_seed + sequence_count))  # The backends share this iterator.
    counts = sum(asyncio.run(run_on_backends()), Counter())
    for name, count in sorted(counts.items()):
        print(f"{count:9,} {name}")
    print(
        f"{counts['failures']} of {sequence_count} sequences failed in {time.monotonic() - started_at:.0f} s"
    )
    raise typer.Exit(bool(counts["failures"]))


@app.command("replay")
def replay_sequence(path: Path, minimization_timeout_s: float = 0):
    """Run the steps that a failure has printed."""

    async def run_steps(directory):
        async with start_backend(Path(directory)) as backend:
            result = await backend.run_steps(steps)
            return await backend.minimize_failure(result, minimization_timeout_s) if result.error else result

    steps = parse_steps(path.read_text())
    with tempfile.TemporaryDirectory() as directory:
        result = asyncio.run(run_steps(directory))
    print(result.format_failure() if result.error else "The sequence passes.")
    raise typer.Exit(bool(result.error))


if __name__ == "__main__":
    app()
