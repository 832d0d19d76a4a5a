"""An attempt that a stalled node executes late neither undoes a later write nor contradicts a refusal."""

import asyncio
import time

import pytest

from cuesta.api import attempts
from cuesta.schema.ranches import RanchRequest
from tests.support.api import EAST_PADDOCK, HERD_ID, WEST_PADDOCK, allocate_dev_euis, assert_problem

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


async def test_delayed_ranch_and_destination_changes_have_no_effect(server, ranch):
    root = f"/v1/ranches/{ranch.id}"
    await check_delayed_attempt(
        server, ("PUT", root, {"name": "A"}), ("PUT", root, {"name": "B"}), "/v1/ranches"
    )
    put = "PUT", f"{root}/destinations/ana", {"url": "http://127.0.0.1/a"}
    delete = "DELETE", f"{root}/destinations/ana"
    await check_delayed_attempt(server, put, delete, f"{root}/destinations")
    assert_problem(await server.send_request(*put, headers=HEADERS), 409, "already_applied")
    await server.send_request(*put)
    await check_delayed_attempt(server, delete, put, f"{root}/destinations")


@pytest.mark.parametrize(
    ("write", "status"),
    [
        (("POST", "/edits", {"herd_id": "calves", "geometry": WEST_PADDOCK}), 422),
        (("POST", "/edits", {"herd_id": HERD_ID, "paddock_id": "river"}), 422),
        (("PUT", "/herds/calves/plan", {"moves": []}), 404),
        (("POST", "/release/undo", None), 409),
        (("PATCH", "/collars/NZ-9", {"herd_id": "calves"}), 404),
        (("POST", "/imports/collars", f"tag,herd\nNZ-9,{HERD_ID}".encode()), 422),
    ],
)
async def test_a_delayed_attempt_gets_the_refusal_of_its_repetition(ranch, write, status):
    refusal = await ranch.send_request(*write, HEADERS)
    assert refusal.status == status
    await ranch.send_request("POST", "/herds", {"id": "calves"})
    await ranch.send_request("PUT", "/paddocks/river", {"name": "River", "geometry": WEST_PADDOCK})
    await ranch.send_request("PATCH", "/collars/NZ-0", {"animal_id": "NZ-9"})
    await ranch.send_request("POST", "/release")
    assert (await ranch.send_request(*write, HEADERS)).json == refusal.json
    assert (await ranch.send_request(*write, {"Idempotency-Key": "another"})).status < 300


async def test_a_full_queue_refuses_earlier_attempts_but_not_later_ones(ranch):
    def send_attempt(sent_at):
        body = {"dev_euis": ranch.dev_euis[1:], "geometry": WEST_PADDOCK}
        return ranch.send_request("POST", "/edits", body, HEADERS | {"Attempt-Time": str(sent_at)})

    await ranch.admin.put_ranch(RanchRequest(queue_limit=1))
    await ranch.send_request("POST", "/edits", {"dev_euis": ranch.dev_euis[:1], "geometry": EAST_PADDOCK})
    assert_problem(await send_attempt(20), 429, "queue_full")
    await ranch.admin.put_ranch(RanchRequest(queue_limit=10))
    for sent_at in (10, 20):  # The load balancer repeats an attempt with its time.
        assert_problem(reply := await send_attempt(sent_at), 429, "queue_full")
        assert "retry-after" in reply.headers
    saved = await send_attempt(30)
    assert (saved.status, saved.json) == (201, (await send_attempt(10)).json)


async def test_a_refusal_is_withdrawn_if_another_attempt_succeeds_before_it_is_recorded(ranch, monkeypatch):
    write = ("PATCH", "/herds/calves", {"id": "weaners"}, HEADERS)
    record_refusal = attempts.record_refusal
    delayed_replies = []

    async def record_after_delayed_attempt(*arguments):
        await ranch.send_request("POST", "/herds", {"id": "calves"})
        delayed_replies.append(await ranch.send_request(*write))
        return await record_refusal(*arguments)

    monkeypatch.setattr(attempts, "record_refusal", record_after_delayed_attempt)
    reply = await ranch.send_request(*write)
    assert (reply.status, [reply.json]) == (200, [each.json for each in delayed_replies])


def send_edit(ranch, headers):
    return ranch.send_request(
        "POST", "/edits", {"herd_id": HERD_ID, "geometry": WEST_PADDOCK}, HEADERS | headers
    )


async def test_attempts_that_were_sent_before_a_release_do_not_fence_the_herd_again(ranch):
    await ranch.send_request("POST", "/release")
    for age_s in (600, 300):
        assert_problem(
            await send_edit(ranch, {"Attempt-Time": str(time.time() - age_s)}), 503, "stale_attempt"
        )
    assert (await ranch.client.get_herd(HERD_ID)).is_released


async def test_a_slow_clock_costs_an_edit_one_repetition(ranch):
    await ranch.send_request("POST", "/release")
    assert (await send_edit(ranch, {"Attempt-Time": str(time.time() - 600)})).status == 503
    await asyncio.sleep(3)
    assert (await send_edit(ranch, {"Attempt-Time": str(time.time() - 600)})).status == 201


@pytest.mark.parametrize("offset_s", [-600, 600])
async def test_a_wrong_clock_does_not_delay_a_release(ranch, offset_s):
    await send_edit(ranch, {})
    headers = {"Idempotency-Key": "release", "Attempt-Time": str(time.time() + offset_s)}
    assert (await ranch.send_request("POST", "/release", None, headers)).status == 201


async def test_a_full_queue_refuses_an_attempt_that_can_have_waited_for_another_load_balancer(ranch):
    def send_attempt(delay_s, load_balancer):
        return send_edit(ranch, {"X-Forwarded-At": f"{started_at + delay_s} {load_balancer}"})

    await ranch.admin.put_ranch(RanchRequest(queue_limit=1))
    await ranch.send_request("POST", "/edits", {"dev_euis": ranch.dev_euis[:1], "geometry": EAST_PADDOCK})
    started_at = time.time() + 60
    assert_problem(await send_attempt(0, "first"), 429, "queue_full")
    await ranch.admin.put_ranch(RanchRequest(queue_limit=10))
    for delay_s in (10, 10.5):
        assert_problem(await send_attempt(delay_s, "resumed"), 429, "queue_full")
    assert (await send_attempt(15, "resumed")).status == 201
