"""Writes a backup, the API's answers and a proof with release 0.1.0, after scripted and random operations.

Usage, in a checkout of that release: python PATH/generate.py OUTPUT_DIRECTORY RANDOM_RANCH_COUNT
"""

import asyncio
import gzip
import json
import random
import sys
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from cuesta.storage.backup import write_backup
from cuesta.storage.database import Database
from cuesta.storage.schema import migrate

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.protocol.tags import ReceiptKind
from tests.support.api import serve_api
from tests.support.shapes import make_polygon, make_rectangle
from tests.support.storage import RanchDriver, build_claim

FENCES = [make_polygon(make_rectangle(300 * index, 0, 300 * index + 200, 200)) for index in range(5)]
FUTURE_TIMES = [f"2090-01-0{day}T00:00:00Z" for day in range(1, 6)]


class Ranch(RanchDriver):
    def __init__(self, server, database, index):
        super().__init__(database, f"ranch-{index}" if index else "scripted")
        self.server = server
        self.dev_euis = [f"{index:014X}{number:02X}" for number in range(8)]

    async def send(self, method, path, body=None):
        reply = await self.server.send_request(method, f"/v1/ranches/{self.id}{path}", body)
        return reply.json if reply.text else None

    async def move(self, target, geometry, **fields):
        fields["herd_id" if isinstance(target, str) else "dev_euis"] = target
        return await self.send("POST", "/edits", {"geometry": geometry, **fields})

    async def populate(self):
        await self.send("PUT", "", {"name": self.id})
        collars = [
            {"dev_eui": dev_eui, "herd_id": "cows" if index < 5 else "bulls", "animal_id": f"ES {index}"}
            for index, dev_eui in enumerate(self.dev_euis[:7])
        ]
        await self.send("POST", "/collars", {"collars": collars})

    async def deliver(self, dev_euis):
        for record in (await self.load_changes()).collars:
            if record.assignments and record.dev_eui in dev_euis:
                is_due = (record.assignments[0].activate_at or 0) <= time.time()
                kind = ReceiptKind.CONFIRMED if is_due else ReceiptKind.STORED
                await self.record(build_claim(record, kind, time.time()))

    async def describe(self):
        pages = {
            name: (await self.send("GET", f"/{name}"))["items"] for name in ("collars", "herds", "edits")
        }
        return pages | {
            "assignments": {
                record.dev_eui: [
                    [each.version, each.fence.to_bytes().hex(), each.activate_at]
                    for each in record.assignments
                ]
                for record in (await self.load_changes()).collars
            }
        }


async def run_script(ranch):
    """Collar 0 is penned for good, and 1 until the next move. Collars 2 and 3 have returned to their herd."""
    await ranch.move("cows", FENCES[0])
    edit = await ranch.move("cows", FENCES[1])
    await ranch.deliver(ranch.dev_euis)
    pen = await ranch.move(ranch.dev_euis[2:3], FENCES[4])
    await ranch.send("POST", f"/edits/{pen['id']}/undo")
    move = await ranch.move(ranch.dev_euis[3:4], FENCES[4], activate_at=FUTURE_TIMES[0])
    await ranch.send("POST", f"/edits/{move['id']}/cancel")
    request = {"herd_id": "cows", "geometry": FENCES[2], "activate_at": FUTURE_TIMES[0]}
    await ranch.server.send_request(
        "POST", "/v1/ranches/scripted/edits", request, headers={"Idempotency-Key": "move"}
    )
    await ranch.move(ranch.dev_euis[0:1], FENCES[4], scheduled_moves="cancel")
    await ranch.move(ranch.dev_euis[1:2], FENCES[4], scheduled_moves="keep")
    await ranch.deliver(ranch.dev_euis)
    return await ranch.send("GET", f"/proof?edit_id={edit['id']}")


async def run_random_operation(ranch, other_ranch_id, generator):
    dev_eui, herd_id = generator.choice(ranch.dev_euis), generator.choice(["cows", "cows", "bulls"])
    soon = datetime.fromtimestamp(int(time.time()) + 1, UTC).isoformat()
    policy = generator.choice(["keep", "keep", "cancel"])
    move = {
        "geometry": generator.choice([*FENCES, None]),
        "activate_at": generator.choice([None, None, None, soon, *FUTURE_TIMES]),
        "scheduled_moves": policy,
    }
    edit_id = generator.choice((await ranch.send("GET", "/edits?limit=4"))["items"] or [{"id": "none"}])["id"]
    requests = [
        *[("POST", "/edits", move | {"herd_id": herd_id})] * 6,
        *[("POST", "/edits", move | {"dev_euis": [dev_eui]})] * 5,
        *[("POST", f"/edits/{edit_id}/undo?scheduled_moves={policy}")] * 3,
        ("POST", "/transit-moves", move | {"herd_id": herd_id}),
        ("POST", "/collars", {"collars": [{"dev_eui": dev_eui, "herd_id": herd_id}]}),
        ("POST", f"/collars/{dev_eui}/replace", {"dev_eui": ranch.dev_euis[-1]}),
        ("POST", f"/collars/{dev_eui}/transfer", {"ranch_id": other_ranch_id, "herd_id": herd_id}),
        ("DELETE", f"/collars/{dev_eui}"),
    ]
    await ranch.send(*generator.choice(requests))
    await ranch.deliver(generator.sample(ranch.dev_euis, 4))


async def write_files(server, database, directory, ranch_count):
    scripted, *ranches = (Ranch(server, database, index) for index in range(ranch_count + 1))
    for ranch in [scripted, *ranches]:
        await ranch.populate()
    proof = await run_script(scripted)
    generator = random.Random(1)
    for ranch in ranches * 25:
        await run_random_operation(ranch, generator.choice(ranches).id, generator)
    await asyncio.sleep(2)
    answers = {
        "proof": proof,
        "ranches": {ranch.id: await ranch.describe() for ranch in [scripted, *ranches]},
    }
    (directory / "answers.json.gz").write_bytes(gzip.compress(json.dumps(answers).encode()))
    await write_backup(database, directory / "backup.zip")


async def main():
    with tempfile.TemporaryDirectory() as directory:
        config = ClusterConfig(Path(directory), node_count=0, database_node_count=1)
        async with LocalCluster(config) as cluster, Database(cluster.database.url) as database:
            await migrate(database)
            async with serve_api(cluster.database.url) as server:
                await write_files(server, database, Path(sys.argv[1]), int(sys.argv[2]))


if __name__ == "__main__":
    asyncio.run(main())
