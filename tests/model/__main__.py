"""The long run of the model-based test: `python -m tests.model --help`."""

import asyncio
import multiprocessing
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import typer

from tests.model.batches import run_batch
from tests.model.runner import parse_steps, start_backend

SEEDS_PER_CLUSTER = 25  # This keeps backups small.

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command("run")
def run_sequences(
    first_seed: int = 0,
    sequence_count: int = 100,
    step_count: int = 100,
    process_count: int = 2,
    minimization_timeout_s: float = 60,
):
    """Run one random sequence for each seed, and print each failure in minimized form."""
    started_at = time.monotonic()
    seeds = range(first_seed, first_seed + sequence_count)
    batch_count = max(process_count, sequence_count // SEEDS_PER_CLUSTER)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        batches = [seeds[index::batch_count] for index in range(batch_count)]
        counts = Counter()
        for batch_counts in pool.map(partial(run_batch, step_count, minimization_timeout_s), batches):
            counts += batch_counts
            print(f"{counts['operations']:,} operations in {time.monotonic() - started_at:.0f} s", flush=True)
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
