"""Times the storage operations of a backend node on one connection, on the replicated store.

Usage, in the repository root: python -m benchmarks.storage_writes [COLLAR_COUNT]
"""

import asyncio
import sys
import tempfile
from pathlib import Path

from benchmarks.edit_api import generate_polygon, generator, measure_time, print_durations
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.geometry.geojson import parse_fence
from cuesta.protocol.records import ClaimResult
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.delivery.changes import list_revisions
from cuesta.storage.delivery.rollouts import check_rollouts, poll_check_times
from cuesta.storage.maintenance.upgrade import migrate
from tests.support.storage import START, RanchDriver, build_claim, build_contact

HERD_IDS = ["a", "b", "c", "d"]
HERD_SIZE = 100
CONTACT_BATCH_SIZE = 500


async def measure_contacts(database, dev_euis):
    for seen_at, action in enumerate(["insert", "update", "update"], START):
        generator.shuffle(dev_euis)
        for start in range(0, len(dev_euis), CONTACT_BATCH_SIZE):
            batch = dev_euis[start : start + CONTACT_BATCH_SIZE]
            contacts = [build_contact(dev_eui, seen_at, position=(1, 2)) for dev_eui in batch]
            with measure_time(f"{action} {CONTACT_BATCH_SIZE} contacts"):
                await write_contacts(database, contacts)


async def measure_rollout(ranch):
    """Move one herd, and confirm half of it."""
    with measure_time("load ranch"):
        revision = (await ranch.load_changes()).revision
    fence = parse_fence(generate_polygon())
    with measure_time("save edit"):
        await ranch.save(HERD_IDS[0], fence)
    with measure_time("load edit"):
        records = (await ranch.load_changes(revision)).collars
    claims = [build_claim(record) for record in generator.sample(records, HERD_SIZE // 2)]
    with measure_time(f"record {len(claims)} claims"):
        assert set(await ranch.record(*claims)) == {ClaimResult.RECORDED}
    with measure_time("read collar"):
        assert (await ranch.get_collar(claims[0].dev_eui)).status == "synced"


async def run_benchmark(database, collar_count):
    await migrate(database)
    ranches, dev_euis = [], []
    while len(dev_euis) < collar_count:
        herds = {
            herd_id: [generator.randbytes(8).hex().upper() for _ in range(HERD_SIZE)] for herd_id in HERD_IDS
        }
        ranches.append(await RanchDriver(database, f"ranch-{len(ranches)}").create(**herds))
        dev_euis += [dev_eui for herd in herds.values() for dev_eui in herd]
    await measure_contacts(database, dev_euis)
    for ranch in ranches:
        await measure_rollout(ranch)
    for name in ["check new rollouts", *["check unchanged rollouts"] * 20]:
        with measure_time(name):
            check_times = await poll_check_times(database, {ranch.id: START for ranch in ranches})
            for ranch_id, check_at in check_times.items():
                if check_at <= START:
                    await check_rollouts(database, ranch_id, START)
        with measure_time("list revisions"):
            await list_revisions(database, [ranch.id for ranch in ranches])
        with measure_time("empty read with barrier"):
            await database.fetch("SELECT")
    print_durations(f"{len(dev_euis):,} collars in {len(ranches):,} ranches")


async def main():
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory), node_count=0)) as cluster,
            Database(cluster.database.url) as database,
        ):
            await run_benchmark(database, int(sys.argv[1]) if len(sys.argv) > 1 else 1_000_000)


if __name__ == "__main__":
    asyncio.run(main())
