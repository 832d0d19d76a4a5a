"""Runs each sequence on a new node and database, and minimizes one that fails.

The node runs in a child process, because `VirtualNode` patches the clocks of its process, and because the
order of a set of strings repeats only with a fixed PYTHONHASHSEED.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import patch

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.service.logs import LogLevel, configure_logging
from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.upgrade import migrate
from tests.model.generator import StepGenerator
from tests.model.runner import Sequence
from tests.model.virtual_database import SCHEMA_SQL
from tests.model.virtual_node import VirtualNode
from tests.support.cluster import connect_database

_DATABASE_NAME = "model"
# Autovacuum would change query plans, and with them the order of unsorted rows, at arbitrary times.
_SERVER_SETTINGS = {"fsync": "off", "full_page_writes": "off", "autovacuum": "off"}


def _initialize_process(plant_defect):
    configure_logging(LogLevel.ERROR)
    gc.freeze()
    gc.set_threshold(50_000)
    if plant_defect:
        plant_defect()


def _migrate_database(url, directory):
    async def apply_migrations():
        async with Database(url) as database:
            await migrate(database)

    VirtualNode(url, directory).run_coroutine(apply_migrations())


def _run_sequence(url, directory, method, *arguments):
    async def run_on_node():
        sequence = Sequence(node)
        async with node.serve_requests():
            return await method(sequence, *arguments)

    # A restore reads what earlier ones have recorded beside its backup file.
    with tempfile.TemporaryDirectory(dir=directory) as sequence_directory:
        node = VirtualNode(url, directory / sequence_directory)
        result = node.run_coroutine(run_on_node())
    result.response_digest = node.response_digest.hexdigest()
    return result


class Backend:
    """Runs one sequence at a time."""

    def __init__(self, cluster, executor):
        self._cluster = cluster
        self._executor = executor

    async def create_template(self):
        await self._execute_statements(
            *(f"ALTER SYSTEM SET {name} = {value}" for name, value in _SERVER_SETTINGS.items()),
            "SELECT pg_reload_conf()",
            "SET scram_iterations = 1",
            f"ALTER ROLE cuesta PASSWORD '{self._cluster.secrets.database_password}'",
        )
        async with connect_database(self._cluster.database.url) as connection:
            await connection.execute(SCHEMA_SQL)
        await self._call_in_process(_migrate_database, self._cluster.database.url)

    async def run_seed(self, seed, step_count, generator_type=StepGenerator):
        return await self._run_on_new_database(Sequence.run_seed, seed, step_count, generator_type)

    async def run_steps(self, sequence_steps):
        return await self._run_on_new_database(Sequence.run_steps, sequence_steps)

    async def run_seeds(self, seeds, step_count, minimization_timeout_s, generator_type=StepGenerator):
        """Print each failure, minimized if it is the first of its kind, and return the step counts."""
        counts = Counter()
        for seed in seeds:
            result = await self.run_seed(seed, step_count, generator_type)
            counts += result.counts
            if result.error:
                name = f"failures: {result.error.subject}"
                result = await self.minimize_failure(result, 0 if counts[name] else minimization_timeout_s)
                counts.update(["failures", name])
                print(
                    f"# Seed {seed}. Replay: python -m tests.model replay FILE\n{result.format_failure()}\n",
                    flush=True,
                )
        return counts

    async def minimize_failure(self, result, timeout_s):
        """Remove ever shorter runs of steps, as long as the same kind of mismatch remains."""
        deadline = time.monotonic() + timeout_s
        size = len(result.steps)
        while size > 1:
            size = (size + 1) // 2
            start = 0
            while start < len(result.steps) - 1 and time.monotonic() < deadline:
                *earlier, last = result.steps
                candidate = await self.run_steps([*earlier[:start], *earlier[start + size :], last])
                if candidate.error and candidate.error.subject == result.error.subject:
                    result = candidate
                else:
                    start += size
        return result

    async def _run_on_new_database(self, method, *arguments):
        await self._execute_statements(
            f"DROP DATABASE IF EXISTS {_DATABASE_NAME} WITH (FORCE)",
            f"CREATE DATABASE {_DATABASE_NAME} TEMPLATE cuesta OWNER cuesta",
        )
        url = f"{self._cluster.database.url.rpartition('/')[0]}/{_DATABASE_NAME}"
        return await self._call_in_process(_run_sequence, url, method, *arguments)

    async def _call_in_process(self, function, url, *arguments):
        directory = self._cluster.config.data_directory
        return await asyncio.wrap_future(self._executor.submit(function, url, directory, *arguments))

    async def _execute_statements(self, *statements):
        async with connect_database(self._cluster.database.nodes[0].superuser_url) as connection:
            for statement in statements:
                await connection.execute(statement)


@contextlib.asynccontextmanager
async def start_backend(directory, plant_defect=None):
    """The node's process calls `plant_defect` once, before its first sequence."""
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context) as executor:
        with patch.dict(os.environ, PYTHONHASHSEED="0", OPENBLAS_NUM_THREADS="1"):
            initialization = executor.submit(_initialize_process, plant_defect)
        async with LocalCluster(ClusterConfig(directory, node_count=0, database_node_count=1)) as cluster:
            await asyncio.wrap_future(initialization)
            backend = Backend(cluster, executor)
            await backend.create_template()
            yield backend
