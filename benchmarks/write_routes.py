"""Times the routes that write, on a ranch of 440 collars and on a large one.

    python -m benchmarks.write_routes [--collars 55000] [--checkout DIRECTORY]

One node runs on one database server. Each herd has 110 collars, with a confirmed fence. Each request is sent
once to each ranch, after a small ranch has warmed the node up.
"""

import argparse
import asyncio
import json
import tempfile
import time
from collections import defaultdict
from datetime import UTC, datetime, timedelta
from pathlib import Path

import uvloop

from benchmarks.checkouts import use_checkout
from benchmarks.edit_costs import Fleet, generate_paddock, generator
from cuesta.client.transport import Request, RetryPolicy, Transport
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.storage.connection.primary import open_connection

PAUSE_S = 0.5  # The owner loads the previous change meanwhile.
QUERIES = {"imports/paddocks": {"filename": "paddocks.geojson"}}


def create_dev_eui():
    return generator.randbytes(8).hex().upper()


def list_requests(dev_euis):
    """Return each request's name, method, path and body. `dev_euis` are collars of herd-0."""
    now = datetime.now(UTC)
    rotation = [generate_paddock(min(index, 30 - index)) for index in range(30)]
    moves = [
        {"geometry": rotation[day % 30], "activate_at": (now + timedelta(days=day + 1)).isoformat()}
        for day in range(365)
    ]
    road = {"type": "LineString", "coordinates": [[-4.4, 40.1], [-4.4, 40.3]]}
    paddocks = [
        {"type": "Feature", "properties": {"name": f"P{index}"}, "geometry": generate_paddock(2 * index)}
        for index in range(100)
    ]
    table = "dev_eui,herd,ear_tag\n" + "".join(f"{create_dev_eui()},calves,C{each}\n" for each in range(110))
    transfer = {"ranch_id": "other", "herd_id": "herd-0", "confirm_fence_removal": True}
    return [
        ("edit", "POST", "edits", {"herd_id": "herd-0", "geometry": generate_paddock(1)}),
        ("undo", "POST", "herds/herd-0/undo", {}),
        ("pen", "POST", "edits", {"dev_euis": dev_euis[:1], "geometry": generate_paddock(1)}),
        ("rejoin", "POST", "rejoin", {"dev_euis": dev_euis[:1]}),
        (
            "register one",
            "POST",
            "collars",
            {"collars": [{"dev_eui": create_dev_eui(), "herd_id": "herd-0"}]},
        ),
        ("set an ear tag", "PATCH", f"collars/{dev_euis[1]}", {"animal_id": "ES-1"}),
        ("pen by ear tag", "POST", "edits", {"dev_euis": ["ES-1"], "geometry": generate_paddock(1)}),
        ("replace", "POST", f"collars/{dev_euis[2]}/replace", {"dev_eui": create_dev_eui()}),
        ("retire", "DELETE", f"collars/{dev_euis[3]}", None),
        ("transfer", "POST", f"collars/{dev_euis[4]}/transfer", transfer),
        ("split", "POST", "herds", {"id": "split", "dev_euis": dev_euis[5:50]}),
        ("rename", "PATCH", "herds/split", {"id": "renamed"}),
        ("merge", "POST", "herds/herd-0/merge", {"herd_ids": ["renamed"]}),
        ("plan of 365 moves", "PUT", "herds/herd-1/plan", {"moves": moves}),
        ("paddock", "PUT", "paddocks/a", {"name": "A", "geometry": generate_paddock(0)}),
        ("hazard", "PUT", "hazards/road", {"name": "Road", "geometry": road}),
        (
            "water point",
            "PUT",
            "water-points/a",
            {"name": "A", "geometry": {"type": "Point", "coordinates": [-4.5, 40.2]}},
        ),
        ("import 110 collars", "POST", "imports/collars", table),
        (
            "import 100 paddocks",
            "POST",
            "imports/paddocks",
            {"type": "FeatureCollection", "features": paddocks},
        ),
        ("release", "POST", "release", {}),
        ("undo the release", "POST", "release/undo", {}),
    ]


async def measure_routes(fleet, admin, ranch_id, collar_count, durations_s):
    started_at = time.monotonic()
    await fleet.add_ranch(admin, ranch_id, collar_count)
    durations_s["register all"].append(time.monotonic() - started_at)
    fleet.paddock_index = 0
    await fleet.send_requests(fleet.list_edits(), 20)
    await fleet.confirm_moves()
    await fleet.connection.execute("ANALYZE")
    fleet.herds.clear()
    query = "SELECT ARRAY(SELECT dev_eui FROM collars WHERE ranch_id = $1 AND herd_id = 'herd-0')"
    for name, method, path, body in list_requests(await fleet.connection.fetchval(query, ranch_id)):
        data = body.encode() if isinstance(body, str) else json.dumps(body).encode()
        await asyncio.sleep(PAUSE_S)
        started_at = time.monotonic()
        await admin.send_request(
            Request(method, f"/v1/ranches/{ranch_id}/{path}", QUERIES.get(path, {}), data)
        )
        durations_s[name].append(time.monotonic() - started_at)


async def main(arguments, directory):
    use_checkout(arguments.checkout)
    async with LocalCluster(ClusterConfig(directory, node_count=1, database_node_count=1)) as cluster:
        admin = Transport(cluster.urls, cluster.secrets.admin_token, RetryPolicy(), None)
        fleet = Fleet(cluster, await open_connection(cluster.database.url))
        durations_s = defaultdict(list)
        await fleet.add_ranch(admin, "other", 110)
        for ranch_id, collar_count in [("warm-up", 220), ("small", 440), ("large", arguments.collars)]:
            await measure_routes(fleet, admin, ranch_id, collar_count, durations_s)
        print(f"{'ms':<20} {440:>7} {arguments.collars:>7}")
        for name, (_, small_s, large_s) in durations_s.items():
            print(f"{name:<20} {1000 * small_s:7.0f} {1000 * large_s:7.0f}")
        for client in (admin, *fleet.farmers.values(), fleet.connection):
            await client.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=Path(), help="Whose node to run.")
    parser.add_argument("--collars", type=int, default=55_000, help="Of the large ranch.")
    with tempfile.TemporaryDirectory() as data_directory:
        uvloop.run(main(parser.parse_args(), Path(data_directory)))
