"""Adds changes of access and each kind of restore to the sequences of the model-based test.

That test's invariants show that no collar's fence changes unless a farmer was told.
"""

import contextlib
import queue
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
from typer.testing import CliRunner

from cuesta.checker.model.comparison import MismatchError
from cuesta.cli.main import build_app
from cuesta.storage.backups import backup
from cuesta.storage.backups.backup_files import open_backup_file
from cuesta.storage.connection.database import Database
from cuesta.storage.restore.restored_counters import read_offset_files, write_offset_file
from tests.model import steps
from tests.model.backend import start_backend
from tests.model.generator import RestoreStepGenerator
from tests.model.world import RANCH_IDS
from tests.restores.access import ACCESS_WEIGHTS, Installation

RESTORE_KINDS = ("replace", "empty", "archive")


class ChangeAccess(msgspec.Struct, tag=True):
    seed: int


class Restore(msgspec.Struct, tag=True):
    """The operator runs `cuesta after-restore` only after the last of these restores."""

    kinds_and_ages: list[tuple[str, int]]


class AccessStepGenerator(RestoreStepGenerator):
    def draw_step(self):
        stream = self._stream
        if stream.random() < 0.3:
            return ChangeAccess(stream.getrandbits(32))
        if isinstance(step := super().draw_step(), steps.RestoreBackup):
            kinds = stream.choices(RESTORE_KINDS, k=stream.choice([1, 1, 2, 3]))
            return Restore([(kind, stream.randrange(8)) for kind in kinds])
        return step


class Operator:
    def __init__(self, sequence, database):
        self._sequence, self._database, self._node = sequence, database, sequence.world.node
        self._installation = Installation(database, RANCH_IDS[0], self._node.directory, self._run_guide)
        self._fences = {}  # The key is the ranch and the version.

    async def change_access(self, step):
        await self._installation.perform_random_step(Random(step.seed), ACCESS_WEIGHTS | {"set role": 2})

    async def restore_backups(self, step):
        for kind, age in step.kinds_and_ages:
            with patch("tests.model.faults.restore_backup", partial(self._restore_backup, kind)):
                await self._sequence._dispatch_step(steps.RestoreBackup(age))
        await self._installation.finish_restore()

    async def check_versions(self):
        query = (
            "SELECT v.ranch_id, v.version, fence, v.activate_at FROM versions v JOIN edits USING (edit_id)"
        )
        for ranch_id, version, *fence in await self._database.fetch(query):
            if self._fences.setdefault((ranch_id, version), fence) != fence:
                raise MismatchError("version", f"{version} of {ranch_id} names two fences")

    async def _restore_backup(self, kind, _, path, *, fleet_key, **__):
        await self.check_versions()
        self._sequence.world.counts[f"Restore: {kind}"] += 1
        if kind == "replace":
            await self._installation.replace_database(path, fleet_key)
            return
        # The node keeps running, so the loss of the data and its restore share one transaction.
        async with self._database.write(timeout_s=None) as connection:
            database = SimpleNamespace(write=lambda **_: contextlib.nullcontext(connection))
            await backup._lock_replaced_tables(connection, True)
            if kind == "empty":
                await _delete_all_rows(connection)
                await backup.restore_backup(database, path, replace=False, fleet_key=fleet_key)
            else:
                await _recover_to_backup(connection, path, fleet_key)
                offset = await backup.finish_archive_restore(database, read_offset_files(path.parent))
                write_offset_file(path.parent, offset)  # The directory substitutes for the bucket.
                await connection.execute("UPDATE nodes SET seen_at = now()")

    async def _run_guide(self, *answers):
        """The command's thread passes each operation to this event loop, which blocks between them."""
        operations, results = queue.Queue(), queue.Queue()

        def run_operation(_, __, operation):
            operations.put(operation)
            [result] = results.get()
            return result

        with (
            patch("cuesta.cli.operations.after_restore.run_operation", run_operation),
            ThreadPoolExecutor() as executor,
        ):
            arguments = ["after-restore", "--database-url", self._node.database_url]
            text = "".join(f"{answer}\n" for answer in answers)
            command = executor.submit(CliRunner().invoke, build_app("after-restore"), arguments, input=text)
            command.add_done_callback(lambda _: operations.put(None))
            try:
                while operation := operations.get():
                    results.put([await operation(self._database)])
            finally:
                results.put([])  # After a failed operation, this ends the thread.
        return command.result()


async def _delete_all_rows(connection):
    deletions = ", ".join(
        f"deleted_{table} AS (DELETE FROM {table})" for table in await backup._list_tables(connection)
    )
    await connection.execute(f"WITH {deletions} SELECT; INSERT INTO installation DEFAULT VALUES")


async def _recover_to_backup(connection, path, fleet_key):
    """Leave the rows that a replay of the WAL up to the time of the backup would."""
    with open_backup_file(path, fleet_key) as archive:
        await backup._replace_tables(connection, archive)
        manifest = msgspec.json.decode(archive.read("manifest.json"), type=backup.Manifest)
    await connection.execute("UPDATE nodes SET seen_at = $1", manifest.taken_at)


async def _run_with_operator(method, sequence, *arguments):
    async with Database(sequence.world.node.database_url) as database:
        operator = Operator(sequence, database)
        sequence._handlers |= {ChangeAccess: operator.change_access, Restore: operator.restore_backups}
        result = await method(sequence, *arguments)
        try:
            await operator.check_versions()
        except MismatchError as error:
            result.error = error
        return result


@contextlib.asynccontextmanager
async def _start_backend_with_operator(directory):
    async with start_backend(directory) as backend:
        run_method = backend._run_on_new_database
        backend._run_on_new_database = lambda method, *arguments: run_method(
            partial(_run_with_operator, method), *arguments
        )
        yield backend


async def run_seeds(directory, seeds, step_count, minimization_timeout_s=0):
    """Print each failure, and return the counts of steps and failures."""
    async with _start_backend_with_operator(directory) as backend:
        return await backend.run_seeds(seeds, step_count, minimization_timeout_s, AccessStepGenerator)


async def replay_steps(directory, text, minimization_timeout_s=0):
    """Run the steps that a failure has printed."""
    decoder = msgspec.json.Decoder(steps.Step | ChangeAccess | Restore)
    async with _start_backend_with_operator(directory) as backend:
        result = await backend.run_steps(
            [decoder.decode(line) for line in text.splitlines() if line.startswith("{")]
        )
        return await backend.minimize_failure(result, minimization_timeout_s) if result.error else result
