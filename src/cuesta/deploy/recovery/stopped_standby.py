"""Answers a `position_survey` for a standby whose server cannot start while there is no primary."""

import asyncio
from pathlib import Path

import structlog

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import Client
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state
from cuesta.deploy.recovery.wal_position import EMPTY_DISK, read_last_record_position

CHECK_INTERVAL_S = 2

logger = structlog.get_logger()


async def report_disk_position_forever(client: Client, config: DatabaseStartConfig) -> None:
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        try:
            await _answer_survey(client, config)
        except (ClusterError, OSError) as error:
            logger.error("wal_position_unreadable", node=config.name, reason=str(error))


async def _answer_survey(client: Client, config: DatabaseStartConfig) -> None:
    if (await config.local_node.fetch_status(client)).get("state") in (None, "running"):
        return
    state = await fetch_leader_state(client, config.etcd_addresses)
    if not state or state.values["leader"]:
        return
    if not (answers := state.get_object("positions")) or config.name in answers:
        return
    data_directory = Path(config.data_directory)
    position = await asyncio.to_thread(read_last_record_position, config.pg_waldump, data_directory)
    if position == EMPTY_DISK:  # Patroni reports an empty directory. Any other may have lost its WAL.
        return
    if await state.compare_and_set(client, {"positions": answers | {config.name: position}}):
        _remove_later_histories(data_directory, position.timeline)


def _remove_later_histories(data_directory: Path, timeline: int) -> None:
    """A server does not start with the history of a timeline that forked before the end of its own WAL."""
    for path in data_directory.glob("pg_wal/*.history"):
        if int(path.stem, 16) > timeline:
            path.unlink()
