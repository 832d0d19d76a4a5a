"""A migration waits for the nodes of the previous release, however long they have been silent."""

import asyncio
import json
import socket
from functools import partial

import pytest

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations.backup import forget_node, prune_database, restore_database
from cuesta.cli.operations.cluster import migrate_database
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.tasks import wait_until
from cuesta.node.runtime.migration import RETRY_INTERVAL_S, has_node_exited
from cuesta.storage.backups.backup import write_backup
from cuesta.storage.maintenance.schema import apply_migrations, list_migration_ids
from cuesta.storage.maintenance.upgrade import OutdatedNodesError, is_schema_current, migrate
from tests.support.cluster import send_request
from tests.support.storage import FLEET_KEY


async def create_previous_schema(database, *silent_addresses):
    async with database.write() as connection:
        await apply_migrations(connection, list_migration_ids()[:1])
        await connection.execute(
            "INSERT INTO nodes SELECT unnest($1::text[]), now() - interval '1 day'", silent_addresses
        )
    return database


def get_address(bound_socket):
    return "{}:{}".format(*bound_socket.getsockname())


async def test_silent_node_blocks_the_migration_until_the_operator_removes_it(open_database, database_url):
    database = await create_previous_schema(open_database(database_url), "silent:8000")
    with pytest.raises(OutdatedNodesError, match="silent:8000"):
        await migrate(database)
    with pytest.raises(CommandError, match="waits for silent:8000, not for other:8000"):
        await asyncio.to_thread(forget_node, "other:8000", database_url)
    await asyncio.to_thread(forget_node, "silent:8000", database_url)
    await migrate(database)
    assert await is_schema_current(database)


async def test_no_command_migrates_under_a_running_node(open_database, database_url, tmp_path):
    database = await create_previous_schema(open_database(database_url))
    await database.commit("INSERT INTO nodes VALUES ('running:8000', now())")
    await write_backup(database, path := tmp_path / "backup.zip", FLEET_KEY)
    restore = partial(restore_database, fleet_key=FLEET_KEY.hex())
    for command, argument in [(prune_database, 30), (restore, path), (forget_node, "running:8000")]:
        with pytest.raises(CommandError, match="running:8000"):
            await asyncio.to_thread(command, argument, database_url)
    assert not await is_schema_current(database)


def test_only_a_free_port_on_the_same_host_proves_an_exit():
    with socket.socket() as starting_node:
        starting_node.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        starting_node.bind(("127.0.0.2", 0))
        address = get_address(starting_node)
        assert not has_node_exited(address, "127.0.0.2:1")
    assert has_node_exited(address, "127.0.0.2:1")
    assert not has_node_exited(address, "127.0.0.3:1")


async def test_cluster_waits_for_a_paused_node_but_not_for_its_own_crashed_nodes(open_database, tmp_path):
    log_path = tmp_path / "logs/backend-0.log"
    with (
        socket.create_server(("127.0.0.1", 0)) as paused,
        socket.create_server(("127.0.0.1", 0)) as unrelated,
    ):
        async with LocalCluster(ClusterConfig(tmp_path, 0, 1)) as previous:
            database = open_database(previous.database.url)
            await create_previous_schema(database, get_address(paused), get_address(unrelated))
        ports = json.loads((tmp_path / "ports.json").read_text())
        (tmp_path / "ports.json").write_text(
            json.dumps(ports | {"backend-0.http": unrelated.getsockname()[1]})
        )

        async def waits_only_for_the_paused_node():
            return log_path.exists() and f" on {get_address(paused)};" in log_path.read_text()

        async def stop_paused_node():
            await wait_until("the node logs its reason", waits_only_for_the_paused_node)
            expected_log = log_path.read_text()
            database = open_database(cluster.database.url)
            async with database.write() as connection:
                await connection.execute("NOTIFY ranch_changed, 'ranch'")
            await asyncio.sleep(3 * RETRY_INTERVAL_S)
            assert log_path.read_text() == expected_log
            assert not await is_schema_current(database)
            paused.close()

        cluster = LocalCluster(ClusterConfig(tmp_path, 1, 1, on_database_ready=migrate_database))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(stop_paused_node())
            async with cluster:
                previous_heartbeat_url = f"{cluster.nodes[0].url}/internal/heartbeat"
                assert (await send_request(previous_heartbeat_url, "POST"))[0] == 404
