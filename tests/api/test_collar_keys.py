"""Who may change a collar's key, and which keys are refused."""

import asyncio
import secrets
from functools import partial

import pytest

from cuesta.cluster.tasks import wait_until
from cuesta.storage.registration.key_changes import admit_keys, describe_shared_keys
from tests.support.api import HERD_ID, allocate_dev_euis, assert_problem, collect_items, expect_refusal


@pytest.fixture
def new_key():
    """The tests share a server, on which no two collars may have one key."""
    return secrets.token_hex(16)


async def list_key_entries(ranch):
    entries = ranch.admin.people.list_access_log()
    return [(each.author, each.action, each.subject) async for each in entries if "key" in each.action]


@pytest.mark.parametrize("operation", ["update", "registration", "replacement"])
async def test_a_change_of_key_needs_an_owner_and_confirmation_and_is_recorded(ranch, operation, new_key):
    dev_eui = ranch.dev_euis[0]
    method, path, body = {
        "update": ("PATCH", f"/collars/{dev_eui}", {"key": new_key}),
        "registration": (
            "POST",
            "/collars",
            {"collars": [{"dev_eui": dev_eui, "herd_id": HERD_ID, "key": new_key}]},
        ),
        "replacement": (
            "POST",
            f"/collars/{ranch.dev_euis[1]}/replace",
            {"dev_eui": dev_eui, "key": new_key},
        ),
    }[operation]
    if operation == "replacement":
        await ranch.client.retire_collar(dev_eui)
    confirmed_body = body | {"confirm_key_change": True}
    assert_problem(
        await ranch.send_request(method, path, confirmed_body), 403, "key_change_forbidden", dev_eui
    )
    ranch.token = (await ranch.admin.create_token("Eva", "owner")).token
    assert_problem(await ranch.send_request(method, path, body), 409, "key_change", dev_eui)
    assert (await ranch.send_request(method, f"{path}?dry_run=true", confirmed_body)).status == 200
    assert (await ranch.send_request(method, path, confirmed_body)).status == 200
    assert (await ranch.send_request(method, path, body)).status == 200
    assert await list_key_entries(ranch) == [("Eva", "key_changed", dev_eui)]


async def test_only_an_owner_changes_a_key_by_import_and_exports_are_recorded(ranch, new_key):
    content = f"dev_eui,key\n{ranch.dev_euis[0]},{new_key}\n".encode()
    with expect_refusal(403, "key_change_forbidden"):
        await ranch.client.import_collars(content, dry_run=True)
    with expect_refusal(409, "approval_required"):
        await ranch.admin.import_collars(content)
    preview = await ranch.admin.import_collars(content, dry_run=True)
    await ranch.admin.import_collars(content, expected_changes=preview.digest)
    assert (await collect_items(ranch.admin.list_collar_keys()))[0].key == new_key
    assert await list_key_entries(ranch) == [
        ("administrator", "keys_exported", ranch.id),
        ("administrator", "key_changed", ranch.dev_euis[0]),
    ]


@pytest.mark.parametrize(
    ("key", "count", "code"),
    [
        ("0" * 32, 20, "placeholder_key"),
        ("F" * 32, 1, "placeholder_key"),
        ("0123456789abcdef" * 2, 20, "duplicate_key"),
    ],
)
async def test_a_placeholder_or_shared_key_is_refused(ranch, key, count, code):
    dev_euis = allocate_dev_euis(count)
    content = "dev_eui,herd,key\n" + "".join(f"{dev_eui},{HERD_ID},{key}\n" for dev_eui in dev_euis)
    preview = await ranch.client.import_collars(content.encode(), dry_run=True)
    assert [(row.status, row.notes[0].code) for row in preview.rows] == [("unusable", code)] * count
    collars = [{"dev_eui": dev_eui, "herd_id": HERD_ID, "key": key} for dev_eui in dev_euis]
    assert_problem(await ranch.send_request("POST", "/collars", {"collars": collars}), 422, code)


async def test_the_key_of_a_registered_collar_is_refused_unless_that_collar_gives_it_up(ranch, new_key):
    first, second, third = allocate_dev_euis(3)
    ranch.token = (await ranch.admin.create_token("Eva", "owner")).token

    async def register_keys(keys):
        collars = [{"dev_eui": dev_eui, "herd_id": HERD_ID, "key": key} for dev_eui, key in keys.items()]
        return await ranch.send_request("POST", "/collars", {"collars": collars, "confirm_key_change": True})

    async def list_unusable_rows(keys):
        content = "dev_eui,herd,key\n" + "".join(f"{each},{HERD_ID},{key}\n" for each, key in keys.items())
        preview = await ranch.admin.import_collars(content.encode(), dry_run=True)
        return {row.dev_eui for row in preview.rows if row.status == "unusable"}

    await register_keys({first: new_key, second: new_key[::-1]})
    for keys in ({third: new_key}, {first: new_key, third: new_key}, {second: new_key, third: new_key[::-1]}):
        assert_problem(await register_keys(keys), 422, "duplicate_key", first)
        assert await list_unusable_rows(keys) == keys.keys() - {first}
    swapped_keys = {first: new_key[::-1], second: new_key}
    assert not await list_unusable_rows(swapped_keys)
    assert (await register_keys(swapped_keys)).status == 200


async def test_the_export_of_a_transferred_collars_key_is_logged_in_its_new_ranch(server, ranch, other_ranch):
    path = f"/v1/ranches/{ranch.id}/collars/{ranch.dev_euis[0]}/transfer"
    await server.send_request("POST", path, {"ranch_id": other_ranch.id, "herd_id": HERD_ID})
    await collect_items(ranch.admin.list_collar_keys())
    assert await list_key_entries(other_ranch) == [("administrator", "keys_exported", other_ranch.id)]


async def test_a_transfer_to_a_ranch_that_has_the_collars_key_is_refused(server, ranch, other_ranch, new_key):
    dev_eui, other_dev_eui = allocate_dev_euis(2)
    for owner, each in ((ranch, dev_eui), (other_ranch, other_dev_eui)):
        await owner.send_request("POST", "/collars", {"collars": [{"dev_eui": each, "herd_id": HERD_ID}]})
    await store_unchecked_key(ranch, [dev_eui, other_dev_eui], new_key)
    path = f"/v1/ranches/{ranch.id}/collars/{dev_eui}/transfer"
    body = {"ranch_id": other_ranch.id, "herd_id": HERD_ID}
    assert_problem(await server.send_request("POST", path, body), 422, "duplicate_key", other_dev_eui)
    await other_ranch.client.retire_collar(other_dev_eui)
    assert (await server.send_request("POST", path, body)).status == 200


async def test_the_key_of_another_ranchs_active_collar_is_refused(ranch, other_ranch, new_key):
    dev_eui, other_dev_eui = allocate_dev_euis(2)

    async def register_collar(owner, each):
        collar = {"dev_eui": each, "herd_id": HERD_ID, "key": new_key}
        return await owner.send_request("POST", "/collars", {"collars": [collar]})

    assert (await register_collar(other_ranch, other_dev_eui)).status == 201
    refusal = await register_collar(ranch, dev_eui)
    assert_problem(refusal, 422, "duplicate_key", dev_eui)
    assert other_dev_eui not in str(refusal.json)
    assert other_ranch.id not in str(refusal.json)
    await other_ranch.client.retire_collar(other_dev_eui)
    assert (await register_collar(ranch, dev_eui)).status == 201


async def test_two_ranches_cannot_register_one_key_at_the_same_moment(
    ranch, other_ranch, new_key, monkeypatch
):
    async def commit_after_the_other_check(locked, *arguments):
        await admit_keys(locked, *arguments)
        checked_ranches.append(locked)
        await wait_until("both keys are checked, or one check waits", partial(has_other_check_run, locked))

    async def has_other_check_run(locked):
        query = "SELECT count(*) FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))"
        return len(checked_ranches) == 2 or await locked.connection.fetchval(query)

    def register_collar(owner, dev_eui):
        collar = {"dev_eui": dev_eui, "herd_id": HERD_ID, "key": new_key}
        return owner.send_request("POST", "/collars", {"collars": [collar]})

    checked_ranches = []
    monkeypatch.setattr("cuesta.storage.registration.registration.admit_keys", commit_after_the_other_check)
    replies = await asyncio.gather(*map(register_collar, (ranch, other_ranch), allocate_dev_euis(2)))
    assert sorted(reply.status for reply in replies) == [201, 422]


async def test_a_transfer_reactivates_no_collar_whose_key_was_reused(server, ranch, other_ranch, new_key):
    retired_dev_eui, dev_eui = allocate_dev_euis(2)
    for each in (retired_dev_eui, dev_eui):
        collar = {"dev_eui": each, "herd_id": HERD_ID, "key": new_key}
        assert (await ranch.send_request("POST", "/collars", {"collars": [collar]})).status == 201
        if each == retired_dev_eui:
            await ranch.client.retire_collar(each)
    path = f"/v1/ranches/{ranch.id}/collars/{retired_dev_eui}/transfer"
    reply = await server.send_request("POST", path, {"ranch_id": other_ranch.id, "herd_id": HERD_ID})
    assert_problem(reply, 422, "duplicate_key", retired_dev_eui)


async def store_unchecked_key(ranch, dev_euis, key):
    """Release 0.3.0 accepted the key of a registered collar."""
    async with ranch.database.write() as connection:
        query = "UPDATE collars SET key = $1 WHERE dev_eui = ANY ($2)"
        await connection.execute(query, bytes.fromhex(key), dev_euis)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An active collar may keep its stored key.")
async def test_a_key_that_release_0_3_gave_to_two_collars_is_refused(ranch, new_key):
    await store_unchecked_key(ranch, ranch.dev_euis[:2], new_key)
    collars = [{"dev_eui": dev_eui, "herd_id": HERD_ID, "key": new_key} for dev_eui in ranch.dev_euis[:2]]
    assert (await ranch.send_request("POST", "/collars", {"collars": collars})).status == 422


async def test_the_operator_is_told_of_shared_keys(ranch, other_ranch):
    await store_unchecked_key(ranch, [*ranch.dev_euis, other_ranch.dev_euis[0]], "5a" * 16)
    await store_unchecked_key(ranch, other_ranch.dev_euis[1:2], "5b" * 16)
    await ranch.client.retire_collar(ranch.dev_euis[2])
    async with ranch.database.read() as connection:
        problems = await describe_shared_keys(connection)
    names = [
        f"{dev_eui} ({each.id})"
        for each, count in ((ranch, 2), (other_ranch, 1))
        for dev_eui in each.dev_euis[:count]
    ]
    assert [each for each in problems if ranch.id in each or other_ranch.id in each] == [
        f"3 collars share one key, among them {', '.join(sorted(names))}"
    ]
