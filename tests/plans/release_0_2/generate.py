"""Writes a backup, the API's answers and a proof with release 0.2.0, while handovers are in progress.

The answers also have each collar's inputs, from which a test rebuilds its state.

Usage, in a checkout of that release: PYTHONPATH=. python PATH/generate.py OUTPUT_DIRECTORY
"""

import asyncio
import gzip
import json
import sys
import tempfile
from datetime import UTC, datetime
from pathlib import Path

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import snap_point
from cuesta.protocol.tags import derive_collar_key
from cuesta.storage.backups.backup import write_backup
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.delivery.claims import record_claims
from cuesta.storage.maintenance.upgrade import migrate
from tests.reconciler.harness import Ranch
from tests.support.api import ADMIN_TOKEN, FLEET_KEY, SampleRanch, open_database, serve_api
from tests.support.plans import Farmer
from tests.support.shapes import convert_offset, make_polygon, make_rectangle

ROLES = ["entered", "waiting", "straggling", "missed", "protocol 1"]


class RecordingCollar(Collar):
    def __init__(self, index, role):
        dev_eui = f"{index:016X}"
        capabilities = None if role == "protocol 1" else REFERENCE_CAPABILITIES
        super().__init__(dev_eui, derive_collar_key(FLEET_KEY, dev_eui), capabilities)
        self.paddock = "A"
        self.inputs = []

    def build_report(self, _, *arguments):
        position = snap_point(*convert_offset(150 + 300 * "ABC".index(self.paddock), 200))
        return super().build_report(position, *arguments)


async def deliver(ranch, owner, collars):
    for collar in collars * 5:
        for record in (await load_ranch(ranch.database, ranch.id, FLEET_KEY)).collars:
            owner.reconciler.update_collar(record)
        owner.now = ranch.now
        commands = owner.handle_event(owner.build_uplink(collar, after_s=60))
        ranch.set_time(datetime.fromtimestamp(owner.now, UTC))
        if payload := commands.queue_update and commands.queue_update.payload:
            collar.receive_downlink(payload, owner.now)
        collar.inputs.append([owner.now, collar.paddock, payload and payload.hex()])
        await record_claims(ranch.database, commands.claims, FLEET_KEY)
        await write_contacts(ranch.database, owner.reconciler.drain_contacts())


async def write_files(ranch, directory):
    """The herd has moved from A through B to C, and returns to B on the next day."""
    farmer = Farmer(ranch)
    owner = Ranch(max_downlinks_per_minute=600)
    collars = [RecordingCollar(index, role) for index, role in enumerate(ROLES, 1)]
    entered, waiting, _, missed, _ = collars
    owner.frame_counters = {collar.dev_eui: 0 for collar in collars}
    ranch.set_time(datetime(2090, 1, 1, tzinfo=UTC))
    await farmer.send("PUT", "", {"name": ranch.id})
    await farmer.post(
        "/collars", {"collars": [{"dev_eui": each.dev_eui, "herd_id": "heifers"} for each in collars]}
    )
    for index, name in enumerate("ABC"):
        geometry = make_polygon(make_rectangle(300 * index, 0, 300 * index + 300, 400))
        await farmer.send("PUT", f"/paddocks/{name}", {"name": name, "geometry": geometry})
    for paddock in "AB":
        await farmer.move(paddock)
        await deliver(ranch, owner, collars)
    entered.paddock = waiting.paddock = missed.paddock = "B"
    await deliver(ranch, owner, collars)
    edit = await farmer.move("C")
    await farmer.move("B", activate_at="2090-01-02T06:00:00Z")
    await deliver(ranch, owner, [collar for collar in collars if collar is not missed])
    entered.paddock = "C"
    await deliver(ranch, owner, [entered])
    answers = {
        "time": ranch.now,
        "proof": await farmer.get("/proof", edit_id=edit["id"]),
        "collars": (await farmer.get("/collars"))["items"],
        "edits": (await farmer.get("/edits"))["items"],
        "inputs": {collar.dev_eui: collar.inputs for collar in collars},
        "assignments": {
            record.dev_eui: [[each.version, each.previous_fingerprint] for each in record.assignments]
            for record in (await load_ranch(ranch.database, ranch.id, FLEET_KEY)).collars
        },
    }
    (directory / "answers.json.gz").write_bytes(gzip.compress(json.dumps(answers).encode()))
    await write_backup(ranch.database, directory / "backup.zip")


async def main():
    with tempfile.TemporaryDirectory() as directory:
        config = ClusterConfig(Path(directory), node_count=0, database_node_count=1)
        async with LocalCluster(config) as cluster, open_database(cluster.database.url) as database:
            await migrate(database)
            async with serve_api(cluster.database.url) as server:
                ranch = SampleRanch(server, database, "rotation", ADMIN_TOKEN, [], None, None)
                await write_files(ranch, Path(sys.argv[1]))


if __name__ == "__main__":
    asyncio.run(main())
