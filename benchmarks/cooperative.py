"""Times the staff's search, events and dawn on a local cluster, through the API and the command line.

Run `python benchmarks/cooperative.py RANCH_COUNT EVENT_COUNT`. Each ranch has 430 collars.
"""

import asyncio
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

from cuesta.client.api import CuestaClient
from cuesta.client.transport import Request
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.people import StaffTokenRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.connection.database import Database
from cuesta.storage.cooperative.event_stream import number_events

COLLARS_PER_RANCH = 430
EAR_TAG = "ES 0810 000017"
REQUESTS = [
    ("/v1/identity", {}),
    ("/v1/collars", {"search": EAR_TAG}),
    ("/v1/collars", {"search": "0"}),
    ("/v1/events", {"order": "newest"}),
    ("/v1/events", {"order": "newest", "type": "animal_outside"}),
    ("/v1/events", {"order": "newest", "type": "ranch_released"}),
    ("/v1/events", {"order": "newest", "animal": EAR_TAG}),
    ("/v1/events", {"order": "newest", "ranch_id": "ranch-0"}),
    ("/v1/dawn", {}),
]
COMMANDS = [["find", EAR_TAG], ["events", "--type", "animal_outside"], ["dawn"]]
INSERT_EVENTS = """
    INSERT INTO events SELECT ranch_id, index,
        CASE WHEN index % 100 = 0 THEN 'animal_outside' ELSE 'collar_overdue' END,
        date_part('epoch', now()) - ($1 - index) * 10, dev_eui
    FROM generate_series(1, $1::integer) AS index
    JOIN collars ON dev_eui = lpad((index % $2)::text, 16, '0')
"""


async def create_fleet(client, database, ranch_count, event_count):
    for ranch_index in range(ranch_count):
        ranch = client.select_ranch(f"ranch-{ranch_index}")
        await ranch.put_ranch(RanchRequest())
        await ranch.register_collars(
            CollarRegistration(dev_eui=f"{index:016}", herd_id="cows", animal_id=f"ES 0810 {index:06}")
            for index in range(ranch_index * COLLARS_PER_RANCH, (ranch_index + 1) * COLLARS_PER_RANCH)
        )
    async with database.write(timeout_s=None) as connection:
        await connection.execute(INSERT_EVENTS, event_count, ranch_count * COLLARS_PER_RANCH)
    await print_duration(f"numbering {event_count:,} events", partial(number_events, database), 1)
    async with database.write(timeout_s=None) as connection:
        await connection.execute("ANALYZE events, collars, periods")


async def print_duration(label, function, repeat_count=5):
    durations_ms = []
    for _ in range(repeat_count):
        started_at = time.perf_counter()
        await function()
        durations_ms.append(1000 * (time.perf_counter() - started_at))
    print(f"median {statistics.median(durations_ms):6.0f} ms, maximum {max(durations_ms):6.0f} ms: {label}")


async def main(ranch_count, event_count):
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(ClusterConfig(Path(directory), 1, 1)) as cluster:
            database = Database(cluster.database.url)
            async with CuestaClient(cluster.url, cluster.secrets.admin_token) as client:
                await create_fleet(client, database, ranch_count, event_count)
                token = (await client.staff.create_token(StaffTokenRequest(name="benchmark"))).token
            await database.close()
            async with CuestaClient(cluster.url, token) as client:
                for path, query in REQUESTS:
                    await print_duration(
                        f"{path} {query}", partial(client.send_request, Request("GET", path, query))
                    )
            for arguments in COMMANDS:
                command = [sys.executable, "-m", "cuesta", "cooperative", *arguments]
                command += ["--url", cluster.url, "--token", token]
                run_command = partial(subprocess.run, command, check=True, capture_output=True)
                await print_duration(" ".join(arguments), partial(asyncio.to_thread, run_command))


if __name__ == "__main__":
    asyncio.run(main(int(sys.argv[1]), int(sys.argv[2])))
