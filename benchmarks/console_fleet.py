"""The fleet of the console's benchmark: 140 ranches in a rollout, one with 5,000 collars and a history."""

import random
import time
from datetime import UTC, datetime, timedelta

from benchmarks.edit_api import (
    COLLAR_COUNT,
    RANCH_COUNT,
    RANCH_ID,
    confirm_all,
    generate_collars,
    generate_polygon,
)
from cuesta.client.api import CuestaClient
from cuesta.geometry.geojson import parse_fence
from cuesta.protocol.fence import snap_point
from cuesta.protocol.report import Containment
from cuesta.schema.edits import EditRequest
from cuesta.schema.features import FeatureRequest
from cuesta.schema.forecasts import ForecastRequest
from cuesta.schema.herds import PlanMove, PlanRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.gateways.links import GatewayContact, write_gateway_contacts
from cuesta.storage.registration.registration import Registration, register_collars
from tests.support.shapes import convert_offset, make_polygon, make_star
from tests.support.storage import CONSENT, RanchDriver, build_contact

HERD_SIZE = 100
HERD_CENTRES_M = {f"herd-{index}": [1000 * offset for offset in divmod(index, 7)] for index in range(50)}
HERD_IDS = list(HERD_CENTRES_M)
COLLARS = [
    Registration(f"{index:016X}", HERD_IDS[index // HERD_SIZE], animal_id=f"ES{index:08}")
    for index in range(len(HERD_IDS) * HERD_SIZE)
]
PLANNED_MOVE_COUNT = 14
GATEWAYS_PER_RANCH = 3

generator = random.Random(1)


async def create_fleet(cluster, history_day_count):
    """Return an owner's token for the large ranch."""
    async with (
        CuestaClient(cluster.url, cluster.secrets.admin_token) as client,
        Database(cluster.database.url) as database,
    ):
        ranch = client.select_ranch(RANCH_ID)
        await create_large_ranch(ranch, database, history_day_count)
        for index in range(1, RANCH_COUNT):
            await create_small_ranch(client, database, index)
        forecast = await client.wait_for_forecast((await client.start_forecast(ForecastRequest())).id)
        print(f"The forecast is {forecast.status}, with {len(forecast.ranches)} ranches")
        return (await ranch.create_token("Benchmark", role="owner")).token


async def create_large_ranch(ranch, database, history_day_count):
    """Each herd has moved to the next paddock every day, has a pending move, and has a plan."""
    paddocks = [make_polygon(make_star(generator, 32, 380, centre=each)) for each in HERD_CENTRES_M.values()]
    await ranch.put_ranch(RanchRequest(name="Large ranch"))
    await store_history(database, list(map(parse_fence, paddocks)), history_day_count)
    await store_contacts(database, RANCH_ID, COLLARS, HERD_CENTRES_M)
    for index, geometry in enumerate(paddocks):
        await ranch.put_feature(
            "paddock", str(index), FeatureRequest(name=f"Paddock {index}", geometry=geometry)
        )
    for index, herd_id in enumerate(HERD_IDS):
        await ranch.save_edit(EditRequest(herd_id=herd_id, paddock_id=str(index)))
        moves = [
            PlanMove(
                paddock_id=str((index + day) % len(paddocks)), activate_at=datetime.now(UTC) + timedelta(day)
            )
            for day in range(1, PLANNED_MOVE_COUNT + 1)
        ]
        await ranch.put_plan(herd_id, PlanRequest(moves=moves))


async def store_history(database, fences, day_count):
    driver = RanchDriver(database, RANCH_ID)
    driver.now = time.time() - day_count * 86_400
    await driver.run(register_collars, COLLARS, CONSENT)
    for day in range(-day_count, 0):
        for index, herd_id in enumerate(HERD_IDS):
            await driver.save(herd_id, fences[(index + day) % len(fences)])
        await confirm_all(database, driver.now + 600)
        driver.now += 86_400


async def create_small_ranch(client, database, index):
    ranch_id = f"ranch-{index}"
    ranch = client.select_ranch(ranch_id)
    collars = generate_collars((COLLAR_COUNT - len(COLLARS)) // (RANCH_COUNT - 1))
    centres_m = {collar.herd_id: [10_000 * offset for offset in divmod(index, 12)] for collar in collars}
    await ranch.put_ranch(RanchRequest())
    await ranch.register_collars(collars)
    for herd_id in list(centres_m)[: 1 + index % 4]:
        await ranch.save_edit(EditRequest(herd_id=herd_id, geometry=generate_polygon()))
    await store_contacts(database, ranch_id, collars, centres_m)


async def store_contacts(database, ranch_id, collars, centres_m):
    def draw_position(collar):
        return convert_offset(*(generator.gauss(offset, 100) for offset in centres_m[collar.herd_id]))

    now = time.time()
    gateways = [
        GatewayContact(ranch_id, f"{ranch_id}-{index}", now, now, *draw_position(collar), None)
        for index, collar in enumerate(generator.sample(collars, GATEWAYS_PER_RANCH))
    ]
    contacts = [
        build_contact(
            collar.dev_eui,
            now - generator.uniform(0, 300),
            position=snap_point(*draw_position(collar)),
            position_at=now,
            battery_percent=generator.randint(20, 100),
            containment=Containment.CONTAINED,
            gateway_id=generator.choice(gateways).gateway_id,
        )
        for collar in collars
    ]
    await write_gateway_contacts(database, gateways)
    await write_contacts(database, contacts)
