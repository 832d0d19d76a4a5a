"""The life cycle and the listing of collars, and the cooperative view."""

import pytest

from cuesta.client.api import CuestaClient
from cuesta.protocol.records import Condition
from cuesta.protocol.report import Containment
from cuesta.schema.collars import CollarRegistration, CollarReplacement, CollarTransfer, CollarUpdate
from tests.support.api import ADMIN_TOKEN, HERD_ID, allocate_dev_euis, collect_items, expect_refusal


async def list_dev_euis(ranch, **filters):
    return [collar.dev_eui async for collar in ranch.client.list_collars(**filters)]


async def test_putting_a_ranch_again_keeps_omitted_settings(server):
    path = "/v1/ranches/El_Monte.2"
    created = await server.send_request("PUT", path, {"name": "El Monte", "queue_limit": 7})
    updated = await server.send_request("PUT", path, {"name": "Peña Alta"})
    assert (created.status, updated.status) == (201, 200)
    assert (updated.json["name"], updated.json["queue_limit"]) == ("Peña Alta", 7)


async def test_registration_creates_herds_and_can_be_repeated(ranch):
    (dev_eui,) = allocate_dev_euis(1)
    herd_id = "Añojos 100% #2?"
    body = {"collars": [{"dev_eui": dev_eui.lower(), "herd_id": herd_id, "key": "AB" * 16}]}
    assert [(await ranch.send_request("POST", "/collars", body)).status for _ in range(2)] == [201, 200]
    assert (await ranch.client.get_herd(herd_id)).collar_count == 1
    assert await list_dev_euis(ranch, herd_id=herd_id) == [dev_eui]
    assert (await collect_items(ranch.admin.list_collar_keys()))[-1].key == "ab" * 16


async def test_a_collar_that_changes_herd_gets_that_herds_fence_and_keeps_its_ear_tag(ranch):
    (dev_eui,) = allocate_dev_euis(1)
    await ranch.client.register_collars(
        [CollarRegistration(dev_eui=dev_eui, herd_id="bulls", animal_id="B1")]
    )
    edit = await ranch.move_herd()
    collar = await ranch.client.update_collar(dev_eui, CollarUpdate(herd_id=HERD_ID))
    assert (await ranch.client.get_edit(edit.id)).versions == [edit.version] == [collar.desired_version]
    assert collar.animal_id == "B1"
    assert (await ranch.client.update_collar(dev_eui, CollarUpdate(animal_id=None))).animal_id is None


async def test_a_retired_collar_leaves_the_list_but_remains_readable(ranch):
    await ranch.client.retire_collar(ranch.dev_euis[0])
    assert await list_dev_euis(ranch) == ranch.dev_euis[1:]
    assert (await ranch.client.get_collar(ranch.dev_euis[0])).retired_at is not None


async def test_replacement_and_transfer_can_be_repeated(ranch, other_ranch):
    replacement = CollarReplacement(dev_eui=allocate_dev_euis(1)[0])
    transfer = CollarTransfer(ranch_id=other_ranch.id, herd_id="bought")
    for _ in range(2):
        assert (await ranch.client.replace_collar(ranch.dev_euis[0], replacement)).animal_id == "NZ-0"
        assert (await ranch.admin.transfer_collar(ranch.dev_euis[1], transfer)).herd_id == "bought"
    assert await list_dev_euis(ranch) == [ranch.dev_euis[2], replacement.dev_eui]


async def test_collars_are_filtered_by_ear_tag_and_state(ranch):
    await ranch.acknowledge_edit(await ranch.move_herd(), ranch.dev_euis[:1])
    await ranch.report_contact(ranch.dev_euis[2], age_s=7200)
    assert await list_dev_euis(ranch, search="nz-1") == [ranch.dev_euis[1]]
    assert await list_dev_euis(ranch, search="%") == []
    assert await list_dev_euis(ranch, unconfirmed=True) == ranch.dev_euis[1:]
    assert await list_dev_euis(ranch, unreachable=True) == ranch.dev_euis[2:]
    with expect_refusal(404, "not_found"):
        await list_dev_euis(ranch, herd_id="hefers", unconfirmed=True)


@pytest.mark.parametrize(
    ("contact", "expected_cause"),
    [
        (None, "never_heard"),
        ({"age_s": 7200}, "silent"),
        ({"age_s": 7200, "battery_percent": 0}, "low_battery"),
        ({"condition": Condition.NOT_RECEIVING}, "not_receiving"),
        ({"condition": Condition.KEY_MISMATCH}, "key_mismatch"),
        ({"fragment_count": 2}, "awaiting_downlink"),
        ({}, "awaiting_report"),
    ],
)
async def test_an_unconfirmed_collar_has_a_probable_cause(ranch, contact, expected_cause):
    await ranch.move_herd()
    if contact is not None:
        await ranch.report_contact(ranch.dev_euis[0], **contact)
    assert (await ranch.client.get_collar(ranch.dev_euis[0])).probable_cause == expected_cause


async def test_containment_in_the_previous_fence_is_not_reported_for_the_new_one(ranch):
    dev_eui = ranch.dev_euis[0]
    first = await ranch.move_herd()
    await ranch.acknowledge_edit(first)
    await ranch.report_contact(dev_eui, reported_version=first.version, containment=Containment.CONTAINED)
    assert (await ranch.client.get_collar(dev_eui)).contained is True
    second = await ranch.move_herd()
    await ranch.acknowledge_edit(second)
    assert (await ranch.client.get_collar(dev_eui)).contained is None
    await ranch.report_contact(dev_eui, reported_version=second.version, containment=Containment.NOT_ENTERED)
    collar = await ranch.client.get_collar(dev_eui)
    assert (collar.status, collar.contained, collar.containment) == ("synced", False, "not_entered")


async def test_the_cooperative_view_lists_queues_gateways_and_nodes(server, ranch):
    await ranch.move_herd()
    async with CuestaClient(server.url, ADMIN_TOKEN) as client:
        queue_lengths = {each.id: each.queue_length async for each in client.list_ranches()}
        gateway_ids = [load.gateway_id async for load in client.list_gateways() if load.ranch_id == ranch.id]
        addresses = [node.address async for node in client.list_nodes()]
    assert (queue_lengths[ranch.id], gateway_ids, addresses) == (3, ["busy", "idle"], ["node:1"])


async def test_a_write_to_an_ear_tag_with_a_slash_can_be_repeated_with_its_key(ranch):
    await ranch.send_request("PATCH", f"/collars/{ranch.dev_euis[0]}", {"animal_id": "24/017"})
    replacement = CollarReplacement(dev_eui=allocate_dev_euis(1)[0])
    for _ in range(2):
        collar = await ranch.client.replace_collar("24/017", replacement, idempotency_key="replacement")
        assert collar.dev_eui == replacement.dev_eui
    for _ in range(2):
        await ranch.client.retire_collar("24/017", idempotency_key="retirement")
