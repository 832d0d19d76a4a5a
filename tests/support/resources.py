"""One resource of each kind, for tests that go through every write."""

from datetime import UTC, datetime, timedelta

from cuesta.protocol.records import CollarDetails
from tests.support.api import EAST_PADDOCK, WEST_PADDOCK, allocate_dev_euis
from tests.support.shapes import make_polygon, make_rectangle

RANCH = "/v1/ranches/{ranch_id}"
TOMORROW = datetime.now(UTC) + timedelta(days=1)
WEBHOOK_URL = "http://127.0.0.1:9/"  # This server has no notifier, so it sends nothing.
FEATURES = {
    "paddocks": EAST_PADDOCK,
    "hazards": {"type": "LineString", "coordinates": [[10, 10], [10, 10.01]]},
    "water-points": {"type": "Point", "coordinates": [10, 10]},
    "boundaries": make_polygon(make_rectangle(-1000, -1000, 2000, 1000)),
}


async def create_resources(ranch, *, is_staff, is_released):
    """Return the ids and secrets of one resource of each kind."""
    ranch_path = RANCH.format(ranch_id=ranch.id)
    people_path = "/v1/staff" if is_staff else ranch_path

    async def call_api(method, path, **body):
        reply = await ranch.server.send_request(method, path, body)
        assert reply.status < 300, reply.text
        return reply.json

    await ranch.report_contact(ranch.dev_euis[0], report_number=1, details=CollarDetails())
    await ranch.move_herd()
    edit = await ranch.move_herd(EAST_PADDOCK, activate_at=TOMORROW + timedelta(days=1))
    await call_api(
        "POST",
        f"{ranch_path}/edits",
        dev_euis=ranch.dev_euis[:2],
        geometry=WEST_PADDOCK,
        scheduled_moves="keep",
    )
    await call_api("POST", f"{ranch_path}/herds", id="empty")
    await call_api("PUT", f"{ranch_path}-other", name="Other")
    await call_api("PUT", f"{ranch_path}/destinations/a", url=WEBHOOK_URL)
    for collection, geometry in FEATURES.items():
        await call_api("PUT", f"{ranch_path}/{collection}/a", name="A", geometry=geometry)
    token = await call_api("POST", f"{people_path}/tokens", name=ranch.id)
    device = await call_api("POST", f"{people_path}/tokens", person_id=token["person_id"])
    if is_released:
        await call_api("POST", f"{ranch_path}/release")
    return {
        "ranch_id": ranch.id,
        "other_ranch_id": f"{ranch.id}-other",
        "gateway_id": ranch.id,
        "destination_id": "a",
        "feature_id": "a",
        "dev_eui": ranch.dev_euis[0],
        "new_dev_eui": allocate_dev_euis(1)[0],
        "edit_id": edit.id,
        "change_id": edit.changes.id,
        "token_id": token["id"],
        "person_id": token["person_id"],
        "device_token": device["token"],
        "code": (await call_api("POST", f"{people_path}/invitations", name="Bea"))["code"],
    }


async def create_release(server, ranch_id):
    """Release a ranch and an area that is far from all ranches, and return the id of that release."""
    geometry = {"type": "Polygon", "coordinates": [[[10, 10], [10.1, 10], [10.1, 10.1], [10, 10]]]}
    body = {"ranch_ids": [ranch_id], "geometry": geometry}
    return (await server.send_request("POST", "/v1/releases", body)).json["id"]
