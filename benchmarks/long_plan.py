"""Times requests on a herd of 1,000 collars with 365 different moves, after 100 edits that kept them.

The ranch has 1,000 hazards within 3 km, of which about 30 meet each fence. The collars have confirmed an
edit before each measured one.
It runs through the load balancer on the replicated store. Each node's first edit follows a restart.

Usage, in the repository root: python -m benchmarks.long_plan [SAMPLE_COUNT]
"""

import asyncio
import gc
import json
import sys
import tempfile
import time
from contextlib import asynccontextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

from benchmarks.edit_api import generate_polygon, generator, measure_time, print_durations
from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.report import HandoverState
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.herds import HerdCreation, HerdMerge, PlanMove, PlanRequest
from cuesta.schema.proof import ProofSubject
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import write_contacts
from tests.support.storage import build_contact

RANCH_ID, HERD_ID = "measured", "cows"
DEV_EUIS = [generator.randbytes(8).hex().upper() for _ in range(1000)]
MOVE_COUNT = 365
HAZARD_COUNT = 1000
EARLIER_EDIT_COUNT = 100

# This stands in for the acknowledgements of the due fence and of the next move.
CONFIRM_DUE_VERSION = """
    WITH confirmed AS (
        UPDATE collars c SET confirmed_version = versions[1], stored_version = versions[2], queued_at = NULL
        FROM cohorts WHERE cohorts.cohort_id = c.cohort_id RETURNING dev_eui, confirmed_version
    )
    UPDATE contacts SET reported_version = confirmed_version
    FROM confirmed WHERE confirmed.dev_eui = contacts.dev_eui
"""


@asynccontextmanager
async def start_cluster(directory):
    async with (
        LocalCluster(ClusterConfig(directory)) as cluster,
        CuestaClient(cluster.urls, cluster.secrets.admin_token) as client,
    ):
        yield cluster, client.select_ranch(RANCH_ID)


async def keep_plan(ranch, name):
    request = EditRequest(herd_id=HERD_ID, geometry=generate_polygon(), scheduled_moves="keep")
    with measure_time(name):
        edit = await ranch.save_edit(request)
    assert (edit.collar_count, edit.warnings[0].code) == (len(DEV_EUIS), "hazard_overlap")


def generate_hazard(index):
    """Return a winding line of 20 positions."""
    longitude, latitude = generator.uniform(-0.03, 0.03), generator.uniform(-0.03, 0.03)
    line = [[longitude + step * 5e-5, latitude + generator.uniform(0, 1e-4)] for step in range(20)]
    geometry = {"type": "LineString", "coordinates": line}
    return {"type": "Feature", "properties": {"name": f"Road {index}"}, "geometry": geometry}


async def confirm_due_fence(database):
    async with database.write() as connection:
        await connection.execute(CONFIRM_DUE_VERSION)


async def create_plan(database, ranch):
    await ranch.put_ranch(RanchRequest())
    hazards = {"type": "FeatureCollection", "features": list(map(generate_hazard, range(HAZARD_COUNT)))}
    imported = await ranch.import_paddocks("map.geojson", json.dumps(hazards).encode(), default_kind="hazard")
    assert len(imported.features) == HAZARD_COUNT
    await ranch.register_collars(
        CollarRegistration(dev_eui=dev_eui, herd_id=HERD_ID, animal_id=f"ES {index}")
        for index, dev_eui in enumerate(DEV_EUIS)
    )
    fields = {
        "position": (1, 2),
        "capabilities": REFERENCE_CAPABILITIES.to_int(),
        "handover": HandoverState.NONE,
    }
    await write_contacts(database, [build_contact(each, time.time(), **fields) for each in DEV_EUIS])
    times = [datetime.now(UTC) + timedelta(day + 1) for day in range(MOVE_COUNT)]
    request = PlanRequest(moves=[PlanMove(geometry=generate_polygon(), activate_at=each) for each in times])
    with measure_time("save the whole plan"):
        await ranch.put_plan(HERD_ID, request)
    for _ in range(EARLIER_EDIT_COUNT):
        await keep_plan(ranch, "earlier edits")
        await confirm_due_fence(database)


async def measure_other_operations(ranch):
    plan = await ranch.get_plan(HERD_ID)
    moves = [PlanMove(id=move.id, activate_at=move.activate_at + timedelta(1)) for move in plan.moves]
    operations = {
        "postpone the whole plan": lambda: ranch.put_plan(HERD_ID, PlanRequest(moves=moves)),
        "read an edit": lambda: ranch.get_edit(plan.current_edit.id),
        "read a collar by ear tag": lambda: ranch.get_collar("es7"),
        "pen one animal": lambda: ranch.save_edit(
            EditRequest(dev_euis=["es7"], geometry=generate_polygon(), scheduled_moves="cancel")
        ),
        "rejoin": lambda: ranch.rejoin_herds(["es7"]),
        "split off 500": lambda: ranch.create_herd(HerdCreation(id="half", dev_euis=DEV_EUIS[:500])),
        "merge": lambda: ranch.merge_herds(HERD_ID, HerdMerge(herd_ids=["half"])),
        "release": ranch.release_ranch,
        "undo the release": ranch.undo_release,
        "prove an animal": lambda: ranch.export_proof(ProofSubject(animal_id="es7")),
        "prove an edit": lambda: ranch.export_proof(ProofSubject(edit_id=plan.current_edit.id)),
    }
    for name, operate in operations.items():
        with measure_time(name):
            await operate()


async def main():
    with tempfile.TemporaryDirectory() as directory:
        async with (
            start_cluster(Path(directory)) as (cluster, ranch),
            Database(cluster.database.url) as database,
        ):
            await create_plan(database, ranch)
            gc.freeze()  # A collection in this client would count as latency.
            for _ in range(int(sys.argv[1]) if len(sys.argv) > 1 else 100):
                await keep_plan(ranch, "edit that keeps the plan")
                await confirm_due_fence(database)
                for name, move_limit in [("list herds", None), ("list herds, move_limit=1", 1)]:
                    with measure_time(name):
                        [herd] = [herd async for herd in ranch.list_herds(move_limit=move_limit)]
                    assert len(herd.scheduled_edits) == (move_limit or MOVE_COUNT)
            for _ in range(3):
                await measure_other_operations(ranch)
        async with start_cluster(Path(directory)) as (cluster, _):
            for node in cluster.nodes:
                async with CuestaClient(node.direct_url, cluster.secrets.admin_token) as client:
                    await client.get_identity()  # This opens the connection.
                    await keep_plan(client.select_ranch(RANCH_ID), "a node's first edit")
    print_durations(f"{len(DEV_EUIS):,} collars, {MOVE_COUNT} moves")


if __name__ == "__main__":
    asyncio.run(main())
