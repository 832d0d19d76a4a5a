"""Measures what a year of daily moves costs: bytes, the time of routes, and that of a prune.

    python -m benchmarks.history [--ranches 50] [--days 365] [--immediate] [--unpacked]

One ranch of four herds of 110 collars goes through the year with the product's own operations. Its receipts
are inserted with random tags. The other ranches are copies of its rows, each of about 25 MB. By default, each
move is scheduled and has a handover, so a collar has two receipts and a settled version for it.
"""

import argparse
import asyncio
import io
import json
import re
import statistics
import tempfile
import time
import uuid
from datetime import UTC, datetime
from pathlib import Path

import uvloop

from benchmarks.edit_costs import generate_paddock, generator
from cuesta.bench.plan import HERD_SIZE
from cuesta.client.transport import Request, RetryPolicy, Transport
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.domain.state import EditDraft
from cuesta.geometry.geojson import parse_fence
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.primary import open_connection
from cuesta.storage.maintenance.receipt_packing import pack_receipts
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.operations.editing import Target, save_edit
from cuesta.storage.operations.submissions import Submission
from tests.support.storage import HOUR, RanchDriver

DAY_S = 86_400
HERD_IDS = "a", "b", "c", "d"
PADDOCK_COUNT = 30
SAMPLE_COUNT = 7
TABLES = (
    *("ranches", "event_counters", "herds", "cohorts", "collars", "contacts", "periods", "edits", "versions"),
    *("predecessor_sets", "changes", "idempotency_keys", "events"),
    *("receipts", "settled_versions", "receipt_blocks"),
)
UUID_START = re.compile(rb"[0-9a-f]{4}(?=[0-9a-f]{4}-[0-9a-f]{4}-)")

INSERT_RECEIPTS = """
    INSERT INTO receipts (dev_eui, version, kind, ranch_id, tag, received_at, gateway_ids, has_handover)
    SELECT dev_eui, desired_version, $2, $1, substr(sha256(random()::text::bytea), 1, 4), $3 + 600 * random(),
        ARRAY(
            SELECT 'eui-a84041ffff2' || index || '4150' FROM generate_series(1, 3) AS index
            WHERE dev_eui NOTNULL ORDER BY index * random() LIMIT 1 + floor(3 * random())
        ), true
    FROM collars WHERE ranch_id = $1 ORDER BY random()
"""
CONFIRM_MOVES = f"""
    WITH confirmed AS (
        UPDATE collars SET confirmed_version = desired_version, confirmed_at = $2, queued_at = NULL,
            stored_version = CASE WHEN $3 THEN 0 ELSE desired_version END,
            held_versions = desired_version || held_versions[:{PADDOCK_COUNT - 1}]
        WHERE ranch_id = $1 RETURNING dev_eui, desired_version AS version
    ), settled AS (INSERT INTO settled_versions SELECT dev_eui, version, $2 + 3600 * random() FROM confirmed)
    INSERT INTO contacts (
        dev_eui, seen_at, reported_at, reported_version, settled_version, handover, capabilities,
        fragment_count
    ) SELECT dev_eui, $2, $2, version, version, 0, {REFERENCE_CAPABILITIES.to_int()}, 0 FROM confirmed
    ON CONFLICT (dev_eui) DO UPDATE SET (seen_at, reported_at, reported_version, settled_version)
        = ($2, $2, excluded.reported_version, excluded.settled_version)
"""


def build_dev_eui(ranch_index, collar_index):
    return f"FACE{ranch_index:04X}{collar_index:08X}"


async def simulate_ranch(database, connection, ranch_index, day_count, arguments):
    """Return the ids of one herd's edits."""
    ranch = RanchDriver(database, f"ranch-{ranch_index:04}")
    ranch.now = started_at = int(time.time()) - day_count * DAY_S
    dev_euis = [build_dev_eui(ranch_index, index) for index in range(len(HERD_IDS) * HERD_SIZE)]
    await ranch.create(**{key: dev_euis[index :: len(HERD_IDS)] for index, key in enumerate(HERD_IDS)})
    # A node refuses to start if the fleet key verifies no receipt of the collars without a key of their own.
    await connection.execute("UPDATE collars SET key = $2 WHERE ranch_id = $1", ranch.id, bytes(16))
    paddocks = [generate_paddock(min(index, PADDOCK_COUNT - index)) for index in range(PADDOCK_COUNT)]
    edit_ids = []
    for day in range(day_count):
        ranch.now = started_at + day * DAY_S
        geometry = paddocks[day % PADDOCK_COUNT]
        activate_at = None if arguments.immediate else ranch.now + HOUR
        draft = EditDraft(
            kind="fence", fence=parse_fence(geometry), submitted_geometry=geometry, activate_at=activate_at
        )
        for herd_id in HERD_IDS:
            submission = Submission("farmer", str(uuid.uuid4()), generator.randbytes(32), is_sole_change=True)
            outcome = await ranch.run(save_edit, Target(herd_id=herd_id), draft, submission=submission)
        edit_ids.append(outcome.edits[0].edit_id)
        if activate_at:
            await connection.execute(INSERT_RECEIPTS, ranch.id, "stored", ranch.now)
            ranch.now = activate_at
        await connection.execute(INSERT_RECEIPTS, ranch.id, "confirmed", ranch.now)
        await connection.execute(CONFIRM_MOVES, ranch.id, ranch.now, arguments.immediate)
        await ranch.check_rollouts()
        if not arguments.unpacked:
            await pack_receipts(database, ranch.id)
        if day % 5 == 0:  # Autovacuum runs about this often at the real pace.
            await connection.execute(f"VACUUM (TRUNCATE false) {', '.join(TABLES)}")
    return edit_ids


async def print_sizes(connection, title, move_count):
    query = "SELECT name, pg_total_relation_size(name) FROM unnest($1::text[]) AS name ORDER BY 2 DESC"
    sizes = {name: size / move_count for name, size in await connection.fetch(query, TABLES)}
    details = ", ".join(f"{name} {size:.0f}" for name, size in sizes.items() if size >= 2)
    print(f"{title}: {sum(sizes.values()):.0f} bytes a move: {details}", flush=True)


async def copy_first_ranch(connection, ranch_count):
    for table in TABLES:
        await connection.copy_from_table(table, output=(rows := io.BytesIO()), format="binary")
        template = UUID_START.sub(b"@ID@", rows.getvalue())
        for index in range(1, ranch_count):
            data = template.replace(b"ranch-0000", b"ranch-%04d" % index).replace(b"@ID@", b"z%03x" % index)
            data = data.replace(b"FACE0000", b"FACE%04X" % index)
            await connection.copy_to_table(table, source=io.BytesIO(data), format="binary")
    await connection.execute(f"VACUUM ANALYZE {', '.join(TABLES)}")


def list_routes(ranch_index, edit_id, day):
    """`edit_id` is an edit of that `day`, counted back from today."""
    start, end = (datetime.fromtimestamp(time.time() - each * DAY_S, UTC) for each in (day, day - 1))
    period = {"start": f"{start:%Y-%m-%dT%H:%M}", "end": f"{end:%Y-%m-%dT%H:%M}"}
    dev_eui = build_dev_eui(ranch_index, len(HERD_IDS) - 1)
    return {
        "ranch": ("", {}),
        "herds": ("/herds", {}),
        "collars": ("/collars", {}),
        "collar": (f"/collars/{dev_eui}", {}),
        "8 edits": ("/edits", {"limit": "8"}),
        "8 changes": ("/changes", {"limit": "8"}),
        "8 events": ("/events", {"limit": "8"}),
        "edit": (f"/edits/{edit_id}", {}),
        "edit's collars": (f"/edits/{edit_id}/collars", {}),
        "edit's proof": ("/proof", {"edit_id": edit_id}),
        "herd's proof of a day": ("/proof", {"herd_id": HERD_IDS[-1], **period}),
        "collar's proof of a day": ("/proof", {"dev_eui": dev_eui, **period}),
    }


async def measure_request(transport, request):
    durations_s = []
    for _ in range(SAMPLE_COUNT):
        started_at = time.perf_counter()
        await transport.send_request(request)
        durations_s.append(time.perf_counter() - started_at)
    return 1000 * statistics.median(durations_s)


async def print_route_times(cluster, cases):
    transport = Transport([cluster.url], cluster.secrets.admin_token, RetryPolicy(), None)
    print("median ms: without history, a recent day, an old day")
    requests = {}
    for ranch_index, edit_id, day in cases:
        prefix = f"/v1/ranches/ranch-{ranch_index:04}"
        for name, (path, query) in list_routes(ranch_index, edit_id, day).items():
            requests.setdefault(name, []).append(Request("GET", prefix + path, query))
        body = json.dumps({"herd_id": HERD_IDS[0], "geometry": generate_paddock(0)}).encode()
        for name, path, data in [("edit", "/edits", body), ("release", "/release", b"{}")]:
            request = Request("POST", prefix + path, {"dry_run": "true"}, data)
            requests.setdefault(f"dry run of {name}", []).append(request)
    for name, variants in requests.items():
        print(f"{name:<26}", *[f"{await measure_request(transport, each):7.1f}" for each in variants])
    await transport.close()


async def main(arguments, directory):
    config = ClusterConfig(directory, node_count=0, database_node_count=1)
    day_count, ranch_count = arguments.days, arguments.ranches
    move_count = day_count * len(HERD_IDS) * HERD_SIZE
    async with LocalCluster(config) as cluster, Database(cluster.database.url) as database:
        await migrate(database)
        connection = await open_connection(cluster.database.url)
        await connection.execute("SET statement_timeout = 0")
        edit_ids = await simulate_ranch(database, connection, 0, day_count, arguments)
        await print_sizes(connection, "The first ranch", move_count)
        await copy_first_ranch(connection, ranch_count)
        await print_sizes(connection, f"{ranch_count} ranches", move_count * ranch_count)
        new_edit_ids = await simulate_ranch(database, connection, ranch_count, 3, arguments)
        await connection.close()
        for retained_day_count in (day_count + 1, *range(day_count - 2, day_count - 6, -1)):
            started_at = time.monotonic()
            result = await prune_history(database, retained_day_count * DAY_S)
            print(f"Keeping {retained_day_count} days: {result}, {time.monotonic() - started_at:.1f} s")
    async with LocalCluster(ClusterConfig(directory, node_count=1, database_node_count=1)) as cluster:
        await asyncio.sleep(5)  # The node checks each ranch once.
        old_day = day_count // 2
        cases = [(ranch_count, new_edit_ids[-2], 2), (0, edit_ids[-2], 2), (0, edit_ids[-old_day], old_day)]
        await print_route_times(cluster, cases)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranches", type=int, default=50)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--immediate", action="store_true", help="Schedule no move.")
    parser.add_argument("--unpacked", action="store_true", help="Keep each receipt as a row.")
    with tempfile.TemporaryDirectory() as data_directory:
        uvloop.run(main(parser.parse_args(), Path(data_directory)))
