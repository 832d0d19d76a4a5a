"""The share of a long run that one process performs on one cluster."""

import asyncio
import tempfile
from collections import Counter
from pathlib import Path

from tests.model.runner import start_backend


async def run_seeds(directory, seeds, step_count, minimization_timeout_s):
    """Print each failure, minimized if it is the first of its kind, and return the counts of all steps."""
    counts = Counter()
    async with start_backend(directory) as backend:
        for seed in seeds:
            result = await backend.run_seed(seed, step_count)
            counts += result.counts
            if result.error:
                name = f"failures: {result.error.subject}"
                result = await backend.minimize_failure(result, 0 if counts[name] else minimization_timeout_s)
                counts.update(["failures", name])
                print(
                    f"# Seed {seed}. Replay: python -m tests.model replay FILE\n{result.format_failure()}\n",
                    flush=True,
                )
    return counts


def run_batch(step_count, minimization_timeout_s, seeds):
    with tempfile.TemporaryDirectory() as directory:
        return asyncio.run(run_seeds(Path(directory), seeds, step_count, minimization_timeout_s))
