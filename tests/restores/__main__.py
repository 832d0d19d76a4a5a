"""The long run of the sequences with restores: `python -m tests.restores --help`."""

import asyncio
import itertools
import tempfile
import time
from collections import Counter
from math import inf
from pathlib import Path

import typer

from tests.restores.sequences import replay_steps, run_seeds


def run_sequences(
    first_seed: int = 0,
    sequence_count: int = 100,
    step_count: int = 120,
    process_count: int = 1,
    duration_s: float = inf,
    minimization_timeout_s: float = 60,
    replay: Path | None = None,
):
    """Run one sequence for each seed, and start none after `duration_s`. Or `replay` a failure."""
    if replay:
        with tempfile.TemporaryDirectory() as directory:
            result = asyncio.run(replay_steps(Path(directory), replay.read_text(), minimization_timeout_s))
        print(result.format_failure() if result.error else "The sequence passes.")
        raise typer.Exit(bool(result.error))

    async def run_on_backend():
        with tempfile.TemporaryDirectory() as directory:
            return await run_seeds(Path(directory), seeds, step_count, minimization_timeout_s)

    async def run_on_backends():
        return await asyncio.gather(*(run_on_backend() for _ in range(process_count)))

    deadline = time.monotonic() + duration_s
    seeds = itertools.takewhile(
        lambda _: time.monotonic() < deadline, range(first_seed, first_seed + sequence_count)
    )
    counts = sum(asyncio.run(run_on_backends()), Counter())
    for name, count in sorted(counts.items()):
        print(f"{count:9,} {name}")
    print(f"{counts['failures']} sequences failed, in {counts['Restore']} steps with restores")
    raise typer.Exit(bool(counts["failures"]))


if __name__ == "__main__":
    typer.run(run_sequences)
