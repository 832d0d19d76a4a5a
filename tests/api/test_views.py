"""The pushed view of a ranch, which must equal what the read routes return."""

import asyncio
import contextlib
import json
import time
from copy import deepcopy
from datetime import UTC, datetime, timedelta

import pytest

from cuesta.api.views import hub, reads
from cuesta.client.transport import ApiError, UnavailableError
from cuesta.domain.status import SILENCE_S
from cuesta.protocol.fence import snap_point
from cuesta.protocol.records import Condition, Rejection
from cuesta.protocol.report import Containment
from cuesta.protocol.tags import ReceiptKind
from cuesta.schema.views import ViewUpdate
from cuesta.storage.collars import change_feed, status_log
from cuesta.storage.contacts.contacts import record_rejections, write_contacts
from cuesta.storage.contacts.first_contacts import publish_first_contacts
from cuesta.storage.errors import StoreUnavailableError
from tests.support.api import (
    ADMIN_TOKEN,
    EAST_PADDOCK,
    HERD_ID,
    allocate_dev_euis,
    join_by_invitation,
    open_database,
)
from tests.support.shapes import convert_offset
from tests.support.storage import build_contact
from tests.support.views import RanchCopy, follow_view

TIMEOUT_S = 15
ROUTINE_STATUS = {"containment": Containment.NO_FENCE, "reported_version": 0, "reported_stored_version": 0}
NEVER = hub._Pace(1, 3600, 3600)


@pytest.fixture
def without_turns(monkeypatch):
    """Leave only what every tick checks, as in a large fleet between two turns."""
    for name in ("_SWEEP_PACE", "_REPORT_PACE", "_ASSESSMENT_PACE"):
        monkeypatch.setattr(hub, name, NEVER)


class Watcher:
    def __init__(self, ranch, copy, updates):
        self.ranch, self.copy, self.updates = ranch, copy, updates

    async def read_update(self):
        update = await asyncio.wait_for(anext(self.updates), TIMEOUT_S)
        ViewUpdate.model_validate(update)
        return update

    async def wait_until_equal(self, compared_herd_fields=None):
        """Return the messages until the copy equals the answers of the read routes."""
        collars = (await self.ranch.send_request("GET", "/collars")).json["items"]
        herds = (await self.ranch.send_request("GET", "/herds?move_limit=1")).json["items"]
        expected = {each["dev_eui"]: each for each in collars}, select_fields(herds, compared_herd_fields)
        updates, deadline = [], time.monotonic() + TIMEOUT_S
        while True:
            actual = self.copy.collars, select_fields(self.copy.herds.values(), compared_herd_fields)
            if actual == expected or time.monotonic() > deadline:
                assert actual == expected
                return updates
            updates.append(await self.read_update())


def select_fields(herds, names):
    """Omit the estimated time, which differs between any two reads."""
    text = json.dumps({herd["id"]: {name: herd[name] for name in names or herd} for herd in herds})
    return json.loads(text, object_hook=lambda fields: fields | {"estimated_completion_at": None})


@contextlib.asynccontextmanager
async def watch_ranch(ranch, copy=None, token=None):
    copy = copy or RanchCopy()
    async with follow_view(ranch.server.url, token or ranch.token, ranch.id, copy) as updates:
        watcher = Watcher(ranch, copy, updates)
        watcher.first_update = await watcher.read_update()
        yield watcher


async def watch_settled_ranch(stack, ranch):
    """A process's first tick reloads every view. The second heartbeat comes after that."""
    watcher = await stack.enter_async_context(watch_ranch(ranch))
    while len(await watcher.read_update()) > 2:
        pass
    return watcher


@pytest.fixture
async def stack():
    async with contextlib.AsyncExitStack() as exit_stack:
        yield exit_stack


async def test_the_copy_follows_a_rollout_and_every_kind_of_operation(ranch, other_ranch):
    first, second, third = ranch.dev_euis
    [new] = allocate_dev_euis(1)
    async with watch_ranch(ranch) as watcher:
        assert await watcher.wait_until_equal() == []
        edit = await ranch.move_herd()
        await watcher.wait_until_equal()
        await ranch.acknowledge_edit(edit, [first, second])
        await ranch.report_contact(first, reported_version=edit.version, containment=Containment.CONTAINED)
        await watcher.wait_until_equal()
        assert watcher.copy.collars[first]["animal_state"] == "inside"
        due_at = datetime.now(UTC).replace(microsecond=0) + timedelta(minutes=10)
        scheduled = await ranch.move_herd(EAST_PADDOCK, activate_at=due_at)
        await ranch.acknowledge_edit(scheduled, [first], ReceiptKind.STORED)
        await watcher.wait_until_equal()
        ranch.set_time(due_at + timedelta(seconds=1))
        while watcher.copy.herds[HERD_ID]["current_edit"]["id"] != scheduled.id:
            await watcher.read_update()
        await watcher.wait_until_equal()
        assert watcher.copy.collars[first]["animal_state"] == "previous"
        for method, path, body in [
            ("POST", "/collars", {"collars": [{"dev_eui": new, "herd_id": HERD_ID}]}),
            ("POST", "/herds", {"id": "calves", "dev_euis": [second, new]}),
            ("PATCH", f"/collars/{first}", {"animal_id": "NZ-99"}),
            ("PATCH", "/herds/calves", {"id": "yearlings"}),
            ("DELETE", f"/collars/{third}", None),
            ("POST", "/release", None),
            ("POST", f"/herds/{HERD_ID}/merge", {"herd_ids": ["yearlings"]}),
        ]:
            reply = await ranch.send_request(method, path, body)
            assert reply.status < 300, reply.text
            await watcher.wait_until_equal()
        body = {"ranch_id": other_ranch.id, "herd_id": HERD_ID, "confirm_fence_removal": True}
        reply = await ranch.server.send_request(
            "POST", f"/v1/ranches/{ranch.id}/collars/{new}/transfer", body
        )
        assert reply.status < 300, reply.text
        await watcher.wait_until_equal()
        assert watcher.copy.collars.keys() == {first, second}


async def test_a_status_is_pushed_between_sweeps_and_alone(ranch, without_turns, stack):
    counts = "id", "readiness", "ready_count", "waiting_count", "inside_count", "escaped_count"
    edit = await ranch.move_herd()
    watcher = await watch_settled_ranch(stack, ranch)
    dev_eui = ranch.dev_euis[0]
    await ranch.acknowledge_edit(edit, [dev_eui])
    updates = await watcher.wait_until_equal(counts)
    assert updates[-1].keys() == {"elapsed_s", "time", "collars", "herd_progress"}
    assert [collar["dev_eui"] for collar in updates[-1]["collars"]] == [dev_eui]
    for containment in (Containment.CONTAINED, Containment.ESCAPED):
        await ranch.report_contact(dev_eui, reported_version=edit.version, containment=containment)
        await watcher.wait_until_equal(counts)
    assert watcher.copy.herds[HERD_ID]["escaped_count"] == 1


async def test_a_receipt_shows_only_after_its_commit_however_late(ranch, without_turns, stack):
    edit = await ranch.move_herd()
    watcher = await watch_settled_ranch(stack, ranch)
    slow, fast, _ = ranch.dev_euis
    async with ranch.database.write(timeout_s=None) as connection:
        query = "UPDATE collars SET confirmed_version = $2 WHERE dev_eui = $1"
        await connection.execute(query, slow, edit.version)
        async with open_database(ranch.server.database_url) as database, database.write() as other:
            await other.execute(query, fast, edit.version)
        while watcher.copy.collars[fast]["status"] != "synced":
            await watcher.read_update()
        assert watcher.copy.collars[slow]["status"] == "pending"
    await watcher.wait_until_equal(["id", "synced_count"])


async def test_positions_and_the_onset_of_silence_are_swept(ranch):
    dev_eui = ranch.dev_euis[0]
    await ranch.report_contact(dev_eui, age_s=10)
    async with watch_ranch(ranch) as watcher:
        await ranch.report_contact(dev_eui, offset_m=(150, 150))
        assert await watcher.wait_until_equal()
        ranch.set_time(datetime.now(UTC) + timedelta(seconds=SILENCE_S + 1))
        await watcher.wait_until_equal()
        assert watcher.copy.collars[dev_eui]["flags"] == ["silent"]


async def test_a_reconnection_gets_only_the_collars_that_it_missed(ranch):
    async with watch_ranch(ranch) as watcher:
        assert watcher.first_update["is_reset"]
    await ranch.report_contact(ranch.dev_euis[1])
    async with watch_ranch(ranch, watcher.copy) as watcher:
        assert not watcher.first_update["is_reset"]
        assert ranch.dev_euis[1] in [collar["dev_eui"] for collar in watcher.first_update["collars"]]
        assert await watcher.wait_until_equal() == []


async def test_a_newcomer_gets_no_status_that_is_older_than_its_request(ranch, monkeypatch):
    edit = await ranch.move_herd()
    async with watch_ranch(ranch):
        monkeypatch.setattr(hub.ViewHub, "_drop_unwatched_views", lambda _: 1 / 0)  # Every tick then fails.
        await ranch.acknowledge_edit(edit)
        async with watch_ranch(ranch) as newcomer:
            assert newcomer.copy.herds[HERD_ID]["readiness"] == "ready"


async def test_a_view_is_reloaded_if_the_log_may_have_been_pruned(ranch, without_turns, stack, monkeypatch):
    edit = await ranch.move_herd()
    watcher = await watch_settled_ranch(stack, ranch)
    monkeypatch.setattr(status_log, "RETENTION_S", 0)
    await ranch.acknowledge_edit(edit)
    await watcher.wait_until_equal(["id", "readiness"])


def record_calls(monkeypatch, module, name):
    function, calls = getattr(module, name), []

    def record_call(*arguments):
        calls.append(arguments)
        return function(*arguments)

    monkeypatch.setattr(module, name, record_call)
    return calls


async def test_published_first_contacts_reload_no_view_and_hide_no_edit(
    ranch, without_turns, stack, monkeypatch
):
    watcher = await watch_settled_ranch(stack, ranch)
    reloads = record_calls(monkeypatch, reads, "reload_view")
    await publish_first_contacts(ranch.database, {ranch.id: ranch.dev_euis[:1]})
    await ranch.report_contact(ranch.dev_euis[0])
    await watcher.wait_until_equal(["id"])
    assert not [view for _, view, *_ in reloads if view.ranch_id == ranch.id]
    await ranch.move_herd()
    await publish_first_contacts(ranch.database, {ranch.id: ranch.dev_euis[1:]})
    await watcher.wait_until_equal()


def replace_ticks_with_reloads(monkeypatch, ranch):
    async def request_reload(_context, views, earlier):
        views[ranch.id].is_stale = True
        return earlier, []

    monkeypatch.setattr(reads, "run_tick", request_reload)


async def test_reloads_alone_show_every_status_without_a_scan(ranch, without_turns, stack, monkeypatch):
    await report_fix(ranch, 1200)
    watcher = await watch_settled_ranch(stack, ranch)
    replace_ticks_with_reloads(monkeypatch, ranch)
    scans = record_calls(monkeypatch, change_feed, "read_changes")
    counts = "id", "readiness", "collar_count", "ready_count", "attention_count"
    edit = await ranch.move_herd()
    await watcher.wait_until_equal(counts)
    await ranch.acknowledge_edit(edit)
    await watcher.wait_until_equal(counts)
    await report_fix(ranch, -5)  # It reports an older version after the receipt.
    await ranch.send_request("DELETE", f"/collars/{ranch.dev_euis[2]}")
    await watcher.wait_until_equal(counts)
    assert not [snapshot for snapshot, *_ in scans if snapshot.ranch_id == ranch.id]


async def test_a_silence_that_a_reload_shows_ends_when_the_clock_steps_back(
    ranch, without_turns, stack, monkeypatch
):
    await report_fix(ranch, 0)
    watcher = await watch_settled_ranch(stack, ranch)
    replace_ticks_with_reloads(monkeypatch, ranch)
    for offset_s in (SILENCE_S + 60, 60):
        ranch.set_time(datetime.now(UTC) + timedelta(seconds=offset_s))
        await watcher.wait_until_equal(["id"])
        assert ("silent" in watcher.copy.collars[ranch.dev_euis[0]]["flags"]) == (offset_s > SILENCE_S)


async def test_a_tick_resumes_a_recent_cursor_while_no_reload_can_start(ranch, stack, monkeypatch):
    await report_fix(ranch, 600)
    watcher = await stack.enter_async_context(watch_ranch(ranch))
    for _ in range(2):  # A process's first tick reloads every view.
        await watcher.read_update()
    copy = deepcopy(watcher.copy)
    await ranch.send_request("DELETE", f"/collars/{ranch.dev_euis[2]}")
    await ranch.report_contact(ranch.dev_euis[1])
    await watcher.wait_until_equal()
    await report_fix(ranch, 300)
    await watcher.wait_until_equal()
    monkeypatch.setattr(hub, "_RELOAD_CONCURRENCY", 0)
    await ranch.report_contact(ranch.dev_euis[1], offset_m=(150, 150))
    async with watch_ranch(ranch, copy) as newcomer:
        assert not newcomer.first_update["is_reset"]
        assert await newcomer.wait_until_equal() == []


async def test_a_view_outlasts_a_failed_reload(ranch, without_turns, stack, monkeypatch):
    async def fail_reload(*_):
        raise StoreUnavailableError("no primary")

    copy = (await watch_settled_ranch(stack, ranch)).copy
    monkeypatch.setattr(reads, "reload_view", fail_reload)
    with pytest.raises(UnavailableError):
        await stack.enter_async_context(watch_ranch(ranch))
    monkeypatch.setattr(hub, "_RELOAD_CONCURRENCY", 0)
    await ranch.report_contact(ranch.dev_euis[0])
    async with watch_ranch(ranch, copy) as newcomer:
        assert await newcomer.wait_until_equal(["id"]) == []


async def test_pruning_keeps_the_entries_since_its_previous_call(ranch):
    async def list_logged():
        rows = await ranch.database.fetch("SELECT dev_eui FROM status_log WHERE ranch_id = $1", ranch.id)
        return {row["dev_eui"] for row in rows}

    pruner = status_log.StatusLogPruner(ranch.database)
    await pruner.prune_status_log()
    await ranch.report_contact(ranch.dev_euis[0])
    await pruner.prune_status_log()
    assert await list_logged() == {ranch.dev_euis[0]}
    async with asyncio.timeout(TIMEOUT_S):  # A transaction of another database can hold the horizon back.
        while await list_logged():
            await pruner.prune_status_log()


async def report_fix(ranch, age_s, **fields):
    """Write a contact of the first collar, which is routine if it repeats the previous one's status."""
    seen_at, position = ranch.now - age_s, snap_point(*convert_offset(100, 100 + age_s / 10))
    times = dict.fromkeys(("seen_at", "position_at", "reported_at", "stored_reported_at"), seen_at)
    values = {"position": position, "ranch_id": ranch.id, "containment_reports": ()}
    contact = build_contact(ranch.dev_euis[0], **ROUTINE_STATUS | times | values | fields)
    await write_contacts(ranch.database, [contact])


async def test_a_routine_report_is_logged_only_as_such(ranch):
    await report_fix(ranch, 300)
    async with ranch.database.read() as connection:
        earlier = await change_feed.fetch_snapshot(connection)
    await report_fix(ranch, 0, battery_percent=79)
    async with ranch.database.read() as connection:
        present = await change_feed.fetch_snapshot(connection)
        entries = await status_log.read_entries(connection, earlier, present, [ranch.id])
    assert entries == ([], [(ranch.id, ranch.dev_euis[:1])])


async def test_a_routine_report_is_sent_as_telemetry_and_postpones_the_silence(ranch):
    await report_fix(ranch, 600)
    async with watch_ranch(ranch) as watcher:
        for age_s in range(300, 0, -10):  # A reload sends whole collars.
            await report_fix(ranch, age_s, battery_percent=age_s // 10, gateway_id=f"gateway-{age_s}")
            if "telemetry" in (update := (await watcher.wait_until_equal(["id"]))[-1]):
                break
        assert [each["dev_eui"] for each in update["telemetry"]] == ranch.dev_euis[:1]
        for offset_s, flags in [(-60, []), (60, ["silent"]), (-60, [])]:
            ranch.set_time(
                datetime.fromisoformat(update["telemetry"][0]["last_contact_at"])
                + timedelta(seconds=SILENCE_S + offset_s)
            )
            await watcher.wait_until_equal(["id"])
            assert watcher.copy.collars[ranch.dev_euis[0]]["flags"] == flags


async def reject_reports(ranch):
    rejection = Rejection(ranch.dev_euis[0], Condition.KEY_MISMATCH, ranch.now - 1000)
    await record_rejections(ranch.database, [rejection], 1)


async def confirm_later_version(ranch):
    await ranch.acknowledge_edit(await ranch.move_herd(), ranch.dev_euis[:1])


async def store_later_move(ranch):
    edit = await ranch.move_herd(activate_at=datetime.now(UTC).replace(microsecond=0) + timedelta(hours=2))
    await ranch.acknowledge_edit(edit, ranch.dev_euis[:1], ReceiptKind.STORED)


async def await_silence(ranch):
    ranch.set_time(datetime.now(UTC) + timedelta(seconds=SILENCE_S - 1100))


@pytest.mark.parametrize("prepare", [reject_reports, confirm_later_version, store_later_move, await_silence])
async def test_a_routine_report_that_changes_a_status_sends_the_whole_collar(ranch, prepare, stack):
    await report_fix(ranch, 1200)
    await prepare(ranch)
    watcher = await stack.enter_async_context(watch_ranch(ranch))
    for _ in range(2):  # A process's first tick reloads every view.
        await watcher.read_update()
    former = watcher.copy.collars[ranch.dev_euis[0]]
    await report_fix(ranch, 200 if prepare is await_silence else -5)
    await watcher.wait_until_equal(["id"])
    collar = watcher.copy.collars[ranch.dev_euis[0]]
    assert any(collar[name] != former[name] for name in ("flags", "status", "has_due_fence"))


async def test_a_write_that_changes_no_status_is_pushed_too(ranch, without_turns, stack):
    await report_fix(ranch, 300)
    watcher = await watch_settled_ranch(stack, ranch)
    await ranch.database.commit("UPDATE contacts SET longitude = 7 WHERE dev_eui = $1", ranch.dev_euis[0])
    assert await watcher.wait_until_equal(["id"])


@pytest.mark.parametrize("ending", ["revocation", "sign_out", "role_change"])
async def test_a_stream_ends_with_its_access_and_shows_nothing_later(server, ranch, ending):
    phone = await join_by_invitation(server, ranch, "farmer")
    path = f"/v1/ranches/{ranch.id}"
    async with watch_ranch(ranch, token=phone["token"]) as watcher, watch_ranch(ranch) as other_watcher:
        reply = await {
            "revocation": lambda: server.send_request("DELETE", f"{path}/tokens/{phone['id']}"),
            "sign_out": lambda: server.send_request("POST", "/v1/identity/sign-out", token=phone["token"]),
            "role_change": lambda: server.send_request(
                "PATCH", f"{path}/people/{phone['person_id']}", {"role": "viewer"}
            ),
        }[ending]()
        assert reply.status < 300, reply.text
        await ranch.move_herd()
        async with asyncio.timeout(TIMEOUT_S):
            async for _ in watcher.updates:
                pass
        assert watcher.copy.herds[HERD_ID]["current_edit"] is None
        await other_watcher.wait_until_equal()


async def test_a_stream_needs_a_token_of_an_existing_ranch(server, ranch, other_ranch):
    for token, ranch_id, status in [(other_ranch.token, ranch.id, 403), (ADMIN_TOKEN, "absent", 404)]:
        async with follow_view(server.url, token, ranch_id, RanchCopy()) as updates:
            with pytest.raises(ApiError) as caught:
                await anext(updates)
        assert caught.value.problem.status == status


async def test_the_map_and_the_name_are_announced(ranch):
    async with watch_ranch(ranch) as watcher:
        revision = watcher.copy.ranch["map_revision"]
        await ranch.send_request("PUT", "/paddocks/east", {"name": "East", "geometry": EAST_PADDOCK})
        await ranch.send_request("PUT", "", {"name": "El Alto"})
        async with asyncio.timeout(TIMEOUT_S):
            while watcher.copy.ranch["map_revision"] == revision or watcher.copy.ranch["name"] != "El Alto":
                await watcher.read_update()


async def test_a_stream_ends_instead_of_carrying_too_many_collars(ranch, monkeypatch):
    monkeypatch.setattr(reads, "MAX_PUSHED_COLLARS", 2)
    async with watch_ranch(ranch) as watcher:
        await ranch.move_herd()
        async with asyncio.timeout(TIMEOUT_S):
            async for _ in watcher.updates:
                pass
    async with watch_ranch(ranch, watcher.copy) as watcher:
        assert await watcher.wait_until_equal() == []
