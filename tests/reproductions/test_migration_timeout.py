"""UP1, UP2: the migration of a large 0.2.0 database times out and is repeated without end, after every old
node has stopped.

Promise: "The nodes migrate the database by themselves ... requests fail briefly"
(CHANGELOG.md#upgrade-from-020). "Nothing is deleted until you ask for it", and the manual's example keeps
three years of events.

Steps: on 0.2.0, raise one real event. Copy its row with SQL until the table has EVENT_COUNT rows, in
place of years of use (6,000,000 is one event for each of 60,000 collars every 11 days, for three years).
Upgrade.
Expected: the node migrates, however long that takes, and becomes ready.
Bug: the transaction is aborted after 60 s and starts again. The node only logs waiting_for_store.
CONTROL=1 has 10,000 events. The count that takes over 60 s depends on the machine.
"""

import asyncio
import json
import os
import signal
import socket
import subprocess
import time

import asyncpg

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.releases import install_release
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import (
    IS_CONTROL,
    assert_no_violations,
    mark_long_running,
)

EVENT_COUNT = 10_000 if IS_CONTROL else 6_000_000
MAX_ABORT_COUNT, TIMEOUT_S = 2, 1200


async def copy_event(database_url):
    connection = await asyncpg.connect(database_url, server_settings={"search_path": "cuesta_2"})
    await connection.execute(
        """
        INSERT INTO events (ranch_id, sequence, type, occurred_at, dev_eui, edit_id, details)
        SELECT ranch_id, number, type, occurred_at - 3 * 365 * 86400.0 * (1 - number::float8 / $1),
            '02C0' || lpad((number % 60000)::text, 12, '0'), edit_id, details
        FROM (SELECT * FROM events WHERE type = 'animal_outside' LIMIT 1) AS event,
            generate_series(101, $1::int) AS number
    """,
        EVENT_COUNT,
    )
    await connection.execute("UPDATE event_counters SET last_sequence = $1", EVENT_COUNT)
    await connection.execute("VACUUM ANALYZE events")
    await connection.close()


def find_violations(cluster):
    cluster.start_cluster(install_release("0.2.0"))
    ranch = Ranch(cluster, protocols=(1,))
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.animals[0].walk_to(get_center(0))
    ranch.animals[0].walk_to(get_center(2))
    assert ranch.exchange_until(lambda: "animal_outside" in ranch.list_event_types())
    asyncio.run(copy_event(cluster.descriptor["database_url"]))
    assert ranch.get_herd()["readiness"] == "ready"

    # `cluster up` gives up after 150 s, so a separate `cuesta serve` is the new node. SIGSTOP keeps
    # the supervisor of the local cluster from restarting the old one.
    secrets = json.loads((cluster.data_directory / "secrets.json").read_text())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    variables = {
        f"CUESTA_{name.upper()}": secrets[name]
        for name in ("admin_token", "webhook_token", "node_token", "fleet_key", "signing_key")
    }
    variables |= {"CUESTA_PORT": str(port), "CUESTA_DATABASE_URL": cluster.descriptor["database_url"]}
    log_path = cluster.directory / "new-node.log"
    with log_path.open("w") as log:
        node = subprocess.Popen([EXECUTABLE, "serve"], env=os.environ | variables, stderr=log)
    try:
        assert wait_until(lambda: "waiting_to_migrate" in log_path.read_text(), 60)
        cluster.process.send_signal(signal.SIGSTOP)
        os.kill(cluster.descriptor["nodes"][0]["pid"], signal.SIGTERM)
        stopped_at = time.monotonic()

        def is_ready():
            return send_request(f"http://127.0.0.1:{port}", "", "GET", "/readyz")[0] == 200

        def list_aborts():
            return [line for line in log_path.read_text().splitlines() if "waiting_for_store" in line]

        wait_until(lambda: is_ready() or len(list_aborts()) >= MAX_ABORT_COUNT, TIMEOUT_S, 1)
        print(f"is_ready={is_ready()} {time.monotonic() - stopped_at:.0f} s after the old node stopped")
        if not is_ready():
            yield f"no node serves, and the migration was aborted {len(list_aborts())} times: {list_aborts()}"
    finally:
        node.kill()
        cluster.process.send_signal(signal.SIGCONT)


@mark_long_running
def test_migration_timeout():
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
