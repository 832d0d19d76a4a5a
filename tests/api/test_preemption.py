"""Urgent changes do not wait for bulk work, which starts again and loses nothing."""

import asyncio
import threading
from datetime import UTC, datetime, timedelta
from unittest.mock import AsyncMock

import pytest

from cuesta.api import attempts
from cuesta.api.imports import collars
from cuesta.storage.connection.database import BULK_TIMEOUT_S, TIMEOUT_S
from cuesta.storage.connection.preemption import GRACE_PERIOD_S
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.maintenance import retention
from cuesta.storage.operations import editing, reverting
from cuesta.storage.ranches.transactions import write_ranch
from tests.support.api import EAST_PADDOCK, HERD_ID, allocate_dev_euis, assert_problem

URGENT_EDIT = {"herd_id": HERD_ID, "geometry": EAST_PADDOCK, "urgent": True}


@pytest.fixture
def start_stalled(monkeypatch, ranch):
    """Start `work`, whose first call of `module.name` keeps its locks until its transaction is aborted."""
    monkeypatch.setattr(attempts, "RESTART_WINDOW_S", 3600)

    async def start_work(module, name, work):
        function = getattr(module, name)
        has_stalled = threading.Event()

        async def call_and_stall(locked, *arguments):
            result = await function(locked, *arguments)
            if locked.ranch_id == ranch.id and not has_stalled.is_set():
                has_stalled.set()
                await locked.connection.execute("SELECT pg_sleep(3600)")
            return result

        monkeypatch.setattr(module, name, call_and_stall)
        task = asyncio.create_task(work)
        assert await asyncio.to_thread(has_stalled.wait, 60)
        return task

    return start_work


@pytest.mark.parametrize(("path", "body"), [("/release", None), ("/edits", URGENT_EDIT)])
async def test_an_import_is_saved_after_the_urgent_change_that_it_blocked(ranch, start_stalled, path, body):
    await ranch.move_herd()
    [dev_eui] = allocate_dev_euis(1)
    work = ranch.client.import_collars(f"dev_eui,herd\n{dev_eui},{HERD_ID}".encode())
    task = await start_stalled(collars, "register_rows", work)
    reply = await ranch.send_request("POST", path, body)
    assert (reply.status, reply.json["collar_count"]) == (201, 3)
    assert (await task).created_count == 1
    assert (await ranch.client.get_collar_plan(dev_eui)).current.edit.id == reply.json["id"]


@pytest.mark.parametrize("collection", ["edits", "changes"])
@pytest.mark.parametrize("is_redo", [False, True])
async def test_a_named_undo_or_redo_of_a_release_aborts_an_import(ranch, start_stalled, collection, is_redo):
    await ranch.move_herd()
    for path in ["/release", "/release/undo"][: 1 + is_redo]:
        edit = (await ranch.send_request("POST", path)).json
    work = ranch.client.import_collars(f"dev_eui,herd\n{allocate_dev_euis(1)[0]},{HERD_ID}".encode())
    task = await start_stalled(collars, "register_rows", work)
    target_id = edit["id"] if collection == "edits" else edit["changes"]["id"]
    async with asyncio.timeout(BULK_TIMEOUT_S / 2):  # The import's own timeout must not end its transaction.
        reply = await ranch.send_request("POST", f"/{collection}/{target_id}/undo")
    assert (reply.status, reply.json["collar_count"], reply.json["urgent"]) == (201, 3, True)
    assert (await task).created_count == 1
    assert (await ranch.client.get_herd(HERD_ID)).is_released == is_redo


async def test_a_plan_that_cannot_restart_in_time_is_refused_and_can_be_repeated(
    ranch, start_stalled, monkeypatch
):
    def put_plan():
        body = {"moves": [{"geometry": EAST_PADDOCK, "activate_at": "2090-01-01T00:00:00Z"}]}
        return ranch.send_request("PUT", f"/herds/{HERD_ID}/plan", body, {"Idempotency-Key": "plan"})

    monkeypatch.setattr(attempts, "RESTART_WINDOW_S", 0)
    task = await start_stalled(editing, "save_plan", put_plan())
    await ranch.client.release_ranch()
    assert_problem(await task, 503, "preempted", "saved nothing")
    assert (await ranch.client.get_plan(HERD_ID)).moves == []
    assert len((await put_plan()).json["moves"]) == 1


@pytest.mark.parametrize(
    ("path", "function_name"), [("/release/undo", "undo_release"), (f"/herds/{HERD_ID}/undo", "undo_change")]
)
async def test_a_release_aborts_an_undo_which_then_leaves_it_alone(ranch, start_stalled, path, function_name):
    await ranch.move_herd()
    await ranch.client.release_ranch()
    task = await start_stalled(reverting, function_name, ranch.send_request("POST", path))
    await ranch.client.release_ranch()
    assert_problem(await task, 409, "plan_changed", "nothing was undone")
    assert (await ranch.client.get_herd(HERD_ID)).is_released


@pytest.mark.parametrize("path", ["/release/undo", f"/herds/{HERD_ID}/undo"])
async def test_a_repeated_undo_reverts_no_release_from_after_its_first_attempt(ranch, monkeypatch, path):
    await ranch.move_herd()
    await ranch.client.release_ranch()
    request = "POST", path, None, {"Idempotency-Key": "undo"}
    with monkeypatch.context() as patch:
        patch.setattr(reverting, "save_change", AsyncMock(side_effect=StoreUnavailableError("timeout")))
        assert (await ranch.send_request(*request)).status == 503
    await ranch.client.release_ranch()
    assert_problem(await ranch.send_request(*request), 409, "plan_changed", "nothing was undone")
    assert (await ranch.send_request("POST", path, None, {"Idempotency-Key": "new"})).status == 201


async def test_the_undo_of_a_release_starts_again_after_an_urgent_edit(ranch, start_stalled):
    await ranch.send_request("POST", "/herds", {"id": "cows"})
    await ranch.client.release_ranch()
    task = await start_stalled(reverting, "undo_release", ranch.send_request("POST", "/release/undo"))
    assert (await ranch.send_request("POST", "/edits", URGENT_EDIT)).status == 201
    assert (await task).json["herd_id"] == "cows"


async def test_an_undo_may_take_as_long_as_the_plan_that_it_restores(ranch, monkeypatch):
    async def undo_slowly(locked, *arguments):
        await locked.connection.execute("SELECT pg_sleep($1)", TIMEOUT_S)
        return await undo_change(locked, *arguments)

    undo_change = reverting.undo_change
    monkeypatch.setattr(reverting, "undo_change", undo_slowly)
    await ranch.move_herd()
    assert (await ranch.send_request("POST", f"/herds/{HERD_ID}/undo")).status == 201


async def test_pruning_continues_after_a_release(ranch, start_stalled):
    task = await start_stalled(retention, "_prune_edits", retention.prune_history(ranch.database, 1e9))
    await ranch.client.release_ranch()
    assert (await task).edit_count == 0


async def test_a_move_becomes_due_during_an_import(ranch, start_stalled):
    due_at = datetime.now(UTC) + timedelta(hours=1)
    move = await ranch.move_herd(activate_at=due_at)
    work = ranch.client.import_collars(f"dev_eui,herd\n{allocate_dev_euis(1)[0]},calves".encode())
    task = await start_stalled(collars, "register_rows", work)
    ranch.set_time(due_at + timedelta(minutes=1))
    assert (await ranch.client.get_herd(HERD_ID)).current_edit.id == move.id
    assert (await task).created_count == 1


async def test_a_release_waits_for_a_transaction_that_is_not_preemptible(ranch):
    async with write_ranch(ranch.database, ranch.id, ranch.now, timeout_s=30) as locked:
        release = asyncio.create_task(ranch.send_request("POST", "/release"))
        await locked.connection.execute("SELECT pg_sleep($1)", 4 * GRACE_PERIOD_S)
    assert (await release).status == 201
