"""Times the read routes on a ranch of 430 collars and one of 55,000, in a small fleet and in a large one.

Both ranches are in mid-redraw. The other ranches are copies of the small one, made in SQL. The API runs in
this process, on one database server and without delivery nodes, so that three million collars fit anywhere.

Usage, in the repository root: python -m benchmarks.read_routes [RANCH_COUNT [PATH_FILTER]]
"""

import asyncio
import statistics
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.herd_reads import create_ranch
from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.links import GatewayContact, write_gateway_contacts
from cuesta.storage.maintenance.upgrade import migrate
from tests.support.api import ADMIN_TOKEN, serve_api

RANCH_SIZES = {"small": 430, "large": 55_000}
HERD_SIZE = 110
SAMPLE_COUNT = 3
COPIES_PER_STATEMENT = 500
FLEET_PATHS = [
    "/dawn",
    "/dawn?limit=500",
    "/dawn?limit=500&search=copy-12",
    "/collars?search=ES0001-000017",
    "/collars?search=17",
    "/collars?search=absent",
    "/events?order=newest",
    "/events?search=ES0001-000017",
    "/events?animal=ES0001-000017",
    "/ranches",
    "/ranches?limit=10000",
    "/gateways",
    "/group-signing-key",
    "/networks",
    "/networks/default/health",
]
RANCH_PATHS = [
    "",
    "/collars",
    "/collars?search=absent",
    "/collars?unreachable=true",
    "/collars?herd_id=herd-1",
    "/collars/{dev_eui}",
    "/collars/{dev_eui}/plan",
    "/collars/{dev_eui}/positions",
    "/grazing-records",
    "/grazing-summary",
    "/grazing-map",
    "/former-animals",
    "/collar-changes",
    "/collar-changes?cursor={cursor}",
    "/view/stream?cursor={cursor}",
    "/herds?move_limit=1",
    "/herds/herd-1",
    "/herds/herd-1/plan",
    "/edits",
    "/edits/{edit_id}",
    "/edits/{edit_id}/collars",
    "/changes",
    "/events",
    "/gateways",
    "/exports/status.csv",
    "/proof?dev_eui={dev_eui}",
]

# Each column that names a row gets the copy's number, and each collar an ear tag.
_DEV_EUI = "upper(lpad(to_hex(number), 4, '0')) || left(dev_eui, 12)"
COPIED_COLUMNS = {
    "ranch_id": "'copy-' || number",
    "herd_key": "herd_key || number",
    "cohort_id": "cohort_id || number",
    "animal_key": "animal_key || number",
    "dev_eui": _DEV_EUI,
    "animal_id": "'ES' || lpad(number::text, 4, '0') || '-' || lpad(rank::text, 6, '0')",
    "last_change_id": "NULL",
    "gateway_id": "gateway_id || '-' || number",
}
COPIED_TABLES = {
    "ranches": "ranch_id = 'small'",
    "event_counters": "ranch_id = 'small'",
    "herds": "ranch_id = 'small'",
    "cohorts": "ranch_id = 'small'",
    "collars": "ranch_id = 'small'",
    "periods": "ranch_id = 'small' AND ended_at = 'Infinity'",
    "contacts": "dev_eui IN (SELECT dev_eui FROM collars WHERE ranch_id = 'small')",
    "gateways": "gateway_id LIKE 'small-_'",
    "gateway_links": "ranch_id = 'small'",
}


async def copy_small_ranch(database, first_number, last_number):
    async with database.write(timeout_s=None) as connection:
        for table, condition in COPIED_TABLES.items():
            statement = await connection.prepare(f"SELECT * FROM {table}")
            names = [attribute.name for attribute in statement.get_attributes()]
            await connection.execute(
                f"""
                INSERT INTO {table} SELECT {", ".join(COPIED_COLUMNS.get(name, name) for name in names)}
                FROM generate_series($1::int, $2::int) AS number, (
                    SELECT *, row_number() OVER (ORDER BY {"dev_eui" if "dev_eui" in names else "NULL::int"})
                        AS rank FROM {table} WHERE {condition}
                ) AS original ORDER BY number
                """,
                first_number,
                last_number,
            )


async def time_request(server, path):
    durations_ms = []
    for _ in range(SAMPLE_COUNT):
        started_at = time.perf_counter()
        reply = await server.send_request("GET", f"/v1{path}")
        durations_ms.append(1000 * (time.perf_counter() - started_at))
    median_ms, name = statistics.median(durations_ms), path.partition("cursor=")[0]
    print(
        f"{median_ms:8.0f} {max(durations_ms):8.0f} {len(reply.text):11,} {reply.status:6} {name}", flush=True
    )


async def list_ranch_paths(server, ranch_id):
    async def get_json(path):
        return (await server.send_request("GET", f"/v1/ranches/{ranch_id}{path}")).json

    page = {"has_more": True, "cursor": ""}
    while page["has_more"]:
        page = await get_json(f"/collar-changes?cursor={page['cursor']}")
    values = {
        "cursor": page["cursor"],
        "dev_eui": (await get_json("/collars?limit=1"))["items"][0]["dev_eui"],
        "edit_id": (await get_json("/edits?limit=1"))["items"][0]["id"],
    }
    return [f"/ranches/{ranch_id}{path.format(**values)}" for path in RANCH_PATHS]


async def measure_fleet(server, database, ranch_ids, path_filter):
    async with database.write(timeout_s=None) as connection:
        await connection.execute("ANALYZE")
        collar_count = await connection.fetchval("SELECT count(*) FROM collars")
    while (await server.send_request("GET", "/v1/dawn?limit=1")).json["totals"]["unsummarized_count"]:  # noqa: ASYNC110
        await asyncio.sleep(1)
    print(f"{collar_count:,} collars\n  p50 ms   max ms       bytes status", flush=True)
    ranch_paths = [path for ranch_id in ranch_ids for path in await list_ranch_paths(server, ranch_id)]
    for path in ranch_paths + FLEET_PATHS:
        if path_filter in path:
            await time_request(server, path)


async def add_ranch(client, database, ranch_id):
    herd_ids = [f"herd-{index}" for index in range(round(RANCH_SIZES[ranch_id] / HERD_SIZE))]
    await create_ranch(client, database, ranch_id, RANCH_SIZES[ranch_id], herd_ids)
    contacts = [
        GatewayContact(ranch_id, f"{ranch_id}-{index}", time.time(), 0, 0, 0, None) for index in range(3)
    ]
    await write_gateway_contacts(database, contacts)


async def main(ranch_count=7000, path_filter=""):
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory), 0, 1)) as cluster,
            Database(cluster.database.url) as database,
        ):
            await migrate(database)
            async with (
                serve_api(cluster.database.url) as server,
                CuestaClient(server.url, ADMIN_TOKEN) as client,
            ):
                await add_ranch(client, database, "small")
                await measure_fleet(server, database, ["small"], path_filter)
                await add_ranch(client, database, "large")
                for first in range(1, int(ranch_count), COPIES_PER_STATEMENT):
                    last = min(first + COPIES_PER_STATEMENT, int(ranch_count)) - 1
                    await copy_small_ranch(database, first, last)
                await measure_fleet(server, database, RANCH_SIZES, path_filter)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
