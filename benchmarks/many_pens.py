"""Times requests on a herd of 1,000 collars with 365 moves, while many animals have pens with different ends.

It runs through the load balancer on the replicated store.

Usage, in the repository root: python -m benchmarks.many_pens [PEN_COUNT]
"""

import asyncio
import sys
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

from benchmarks.edit_api import generate_polygon, measure_time, print_durations
from benchmarks.long_plan import DEV_EUIS, HERD_ID, MOVE_COUNT, start_cluster
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.herds import PlanMove, PlanRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.connection.database import Database

PEN, *PADDOCKS = (generate_polygon() for _ in range(9))


def build_plan(move_count, first_time):
    moves = [
        PlanMove(geometry=PADDOCKS[day % len(PADDOCKS)], activate_at=first_time + timedelta(day))
        for day in range(move_count)
    ]
    return PlanRequest(moves=moves)


async def main():
    pen_count = int(sys.argv[1]) if len(sys.argv) > 1 else 731
    now = datetime.now(UTC)
    with tempfile.TemporaryDirectory() as directory:
        async with (
            start_cluster(Path(directory)) as (cluster, ranch),
            Database(cluster.database.url) as database,
        ):
            await ranch.put_ranch(RanchRequest())
            await ranch.register_collars(
                CollarRegistration(dev_eui=each, herd_id=HERD_ID) for each in DEV_EUIS
            )
            await ranch.save_edit(EditRequest(herd_id=HERD_ID, geometry=PADDOCKS[-1]))
            await ranch.put_plan(HERD_ID, build_plan(MOVE_COUNT, now + timedelta(1)))
            for index, dev_eui in enumerate(DEV_EUIS[:pen_count]):
                until = now + timedelta(hours=1, minutes=index)
                with measure_time("pen one animal"):
                    await ranch.save_edit(EditRequest(dev_euis=[dev_eui], geometry=PEN, until=until))
            [[row_count]] = await database.fetch("SELECT count(*) FROM versions")
            for hours in (23, 22, 21):
                with measure_time("save a plan of 120 moves"):
                    await ranch.put_plan(HERD_ID, build_plan(120, now + timedelta(hours=hours)))
                with measure_time("list herds, move_limit=1"):
                    [herd] = [herd async for herd in ranch.list_herds(move_limit=1)]
                assert herd.penned_count == pen_count
            with measure_time("release"):
                await ranch.release_ranch()
    print_durations(f"{pen_count} pens, {row_count:,} version rows")


if __name__ == "__main__":
    asyncio.run(main())
