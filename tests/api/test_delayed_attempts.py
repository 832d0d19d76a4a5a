"""An attempt that a stalled node executes late does not undo a later write."""

import pytest

from tests.support.api import EAST_PADDOCK, HERD_ID, WEST_PADDOCK, allocate_dev_euis

HEADERS = {"Idempotency-Key": "first-write"}


async def check_delayed_attempt(server, first_write, later_write, resource_path):
    assert (await server.send_request(*first_write, headers=HEADERS)).status < 300
    assert (await server.send_request(*later_write)).status < 300
    expected = (await server.send_request("GET", resource_path)).json
    await server.send_request(*first_write, headers=HEADERS)
    assert (await server.send_request("GET", resource_path)).json == expected


@pytest.mark.parametrize("operation", ["register", "update", "retire", "replace", "transfer"])
async def test_delayed_collar_change_has_no_effect(server, ranch, other_ranch, operation):
    dev_eui, spare_dev_eui = allocate_dev_euis(2)
    root = f"/v1/ranches/{ranch.id}"
    path = f"{root}/collars/{dev_eui}"

    def build_registration(herd_id):
        return "POST", f"{root}/collars", {"collars": [{"dev_eui": dev_eui, "herd_id": herd_id}]}

    def build_transfer(source, destination):
        body = {"ranch_id": destination.id, "herd_id": "a"}
        return "POST", f"/v1/ranches/{source.id}/collars/{dev_eui}/transfer", body

    first_writes = {
        "register": build_registration("b"),
        "update": ("PATCH", path, {"herd_id": "b"}),
        "retire": ("DELETE", path),
        "replace": ("POST", f"{path}/replace", {"dev_eui": spare_dev_eui}),
        "transfer": build_transfer(ranch, other_ranch),
    }
    later_write = build_transfer(other_ranch, ranch) if operation == "transfer" else build_registration("c")
    await server.send_request(*build_registration("a"))
    await check_delayed_attempt(server, first_writes[operation], later_write, path)


async def test_delayed_collar_import_has_no_effect(server, ranch):
    content = f"dev_eui,tag\n{ranch.dev_euis[0]},imported\n".encode()
    digest = (await ranch.client.import_collars(content, dry_run=True)).digest
    first_write = ("POST", f"/v1/ranches/{ranch.id}/imports/collars?expected_changes={digest}", content)
    # Restoring the ear tag makes the digest valid again.
    update = {"animal_id": (await ranch.client.get_collar(ranch.dev_euis[0])).animal_id}
    path = f"/v1/ranches/{ranch.id}/collars/{ranch.dev_euis[0]}"
    await check_delayed_attempt(server, first_write, ("PATCH", path, update), path)


@pytest.mark.parametrize(
    ("method", "body"), [("PUT", {"name": "River", "geometry": WEST_PADDOCK}), ("DELETE", None)]
)
async def test_delayed_paddock_change_has_no_effect(server, ranch, method, body):
    path = f"/v1/ranches/{ranch.id}/paddocks/river"
    later_write = ("PUT", path, {"name": "River", "geometry": EAST_PADDOCK})
    await check_delayed_attempt(server, (method, path, body), later_write, path)


async def test_a_repeated_plan_succeeds_after_its_herd_was_renamed_or_merged(ranch):
    async def put_plan():
        body = {"moves": [{"geometry": WEST_PADDOCK, "activate_at": "2090-01-01T00:00:00Z"}]}
        reply = await ranch.send_request("PUT", f"/herds/{HERD_ID}/plan", body, {"Idempotency-Key": "plan"})
        assert reply.status == 200
        return reply.json["changes"]["id"], reply.json["herd_id"], len(reply.json["moves"])

    change_id, *_ = await put_plan()
    await ranch.send_request("PATCH", f"/herds/{HERD_ID}", {"id": "renamed"})
    assert await put_plan() == (change_id, "renamed", 1)
    await ranch.send_request("POST", "/herds", {"id": "other"})
    assert (await ranch.send_request("POST", "/herds/other/merge", {"herd_ids": ["renamed"]})).status < 300
    assert await put_plan() == (change_id, HERD_ID, 0)
