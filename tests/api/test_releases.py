"""Releases across ranches, through the API and on a real database."""

import asyncio
import contextlib
import math
import time
from datetime import UTC, datetime, timedelta

import pytest
import shapely

from cuesta.api.releases.applier import ReleaseApplier
from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import wait_until
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.features import FeatureRequest
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.ranches.transactions import write_ranch
from cuesta.storage.releases import requests
from cuesta.storage.releases.claims import Pass
from tests.support.api import (
    ADMIN_TOKEN,
    EAST_PADDOCK,
    FLEET_KEY,
    HERD_ID,
    WEST_PADDOCK,
    allocate_dev_euis,
    assert_problem,
    collect_items,
    join_by_invitation,
    open_database,
    serve_api,
)
from tests.support.paddock_files import make_geojson, make_gpx, make_kml, make_placemark
from tests.support.shapes import close_rings, convert_offset, make_polygon, make_rectangle

WEST_FIRE = make_polygon(make_rectangle(-500, -500, 100, 500))
EAST_FIRE = make_polygon(make_rectangle(500, -500, 900, 500))
BOTH_FIRES = make_polygon(make_rectangle(-500, -500, 900, 500))
NORTH_PADDOCK = make_polygon(make_rectangle(0, 1000, 200, 1200))


@pytest.fixture
async def server(database_url):
    """An area concerns every ranch, so each test has its own database."""
    async with open_database(database_url) as database:
        await migrate(database)
    async with serve_api(database_url) as running_server:
        yield running_server


@pytest.fixture
async def bulls(ranch):
    """Fence the heifers in the west, and a second herd in the east. Return that herd's collars."""
    dev_euis = allocate_dev_euis(2)
    await ranch.admin.register_collars(CollarRegistration(dev_eui=each, herd_id="bulls") for each in dev_euis)
    await ranch.move_herd()
    await move_herd(ranch, "bulls", EAST_PADDOCK)
    return dev_euis


@pytest.fixture
def without_passes(monkeypatch):
    """Act as if the node had died just after it saved a request."""
    monkeypatch.setattr(ReleaseApplier, "start_passes", lambda *_: None)
    monkeypatch.setattr("cuesta.api.releases.applier.MAX_WAIT_S", 0)


async def move_herd(ranch, herd_id, geometry, **fields):
    return await ranch.client.save_edit(EditRequest(herd_id=herd_id, geometry=geometry, **fields))


async def post_release(server, path="", status=201, headers=None, **body):
    reply = await server.send_request("POST", f"/v1/releases{path}", body or None, headers=headers)
    assert reply.status == status, reply.text
    return reply.json


async def get_release(server, release, path=""):
    reply = await server.send_request("GET", f"/v1/releases/{release['id']}{path}")
    assert reply.status == 200, reply.text
    return reply.json


def map_herds(release, field="state", key="herds"):
    return {each["herd_id"]: each[field] for each in release[key]}


def list_codes(release):
    return [each["code"] for each in release["warnings"]]


async def list_released_ids(ranch):
    return (await ranch.send_request("GET", "/release")).json["herd_ids"]


async def list_changes(ranch):
    items = (await ranch.send_request("GET", "/changes")).json["items"]
    return [each for each in reversed(items) if each["kind"] in ("release", "undo")]


async def list_events(ranch, event_type):
    items = (await ranch.send_request("GET", "/events")).json["items"]
    return [each for each in items if each["type"] == event_type]


async def get_fence(ranch, herd_id):
    return (await ranch.client.get_herd(herd_id)).current_edit.geometry


async def back_up_and_restore(database, path):
    await write_backup(database, path, FLEET_KEY)
    await restore_backup(database, path, replace=True, fleet_key=FLEET_KEY)


async def report_position(ranch, dev_eui, offset_m, age_s=0):
    await ranch.report_contact(dev_eui, offset_m, age_s, position_at=ranch.now - age_s)


async def run_pass(ranch, waits_for_locks=False):
    visit = Pass(ranch.database, ranch.server.clock.get_time, waits_for_locks)
    while await visit.apply_next_ranch():
        pass


async def test_an_area_releases_only_the_herds_that_it_touches(server, ranch, other_ranch, bulls):
    await other_ranch.move_herd(NORTH_PADDOCK)
    await report_position(other_ranch, other_ranch.dev_euis[0], (-100, 0))
    await report_position(ranch, bulls[0], (400, 100))
    later = await move_herd(ranch, "bulls", NORTH_PADDOCK, activate_at=datetime.now(UTC) + timedelta(days=1))

    preview = await post_release(server, "?dry_run=true", 200, geometry=WEST_FIRE)
    assert await list_released_ids(ranch) == []
    release = await post_release(server, geometry=WEST_FIRE)

    for each in (preview, release):
        assert {(herd["ranch_id"], herd["reason"], herd["collar_count"]) for herd in each["herds"]} == {
            (ranch.id, "fence", 3),
            (other_ranch.id, "animals", 3),
        }
        assert (each["ranch_count"], each["collar_count"], each["unlocated_herds"]) == (2, 6, [])
    assert (release["pending_ranch_ids"], release["warnings"]) == ([], [])
    assert await list_released_ids(ranch) == await list_released_ids(other_ranch) == [HERD_ID]
    herd = await ranch.client.get_herd("bulls")
    assert herd.current_edit.geometry
    assert [each.id for each in herd.scheduled_edits] == [later.id]


async def test_a_pen_or_a_fence_that_collars_still_hold_selects_its_herd(server, ranch, other_ranch):
    await ranch.move_herd(NORTH_PADDOCK)
    await ranch.client.save_edit(EditRequest(dev_euis=ranch.dev_euis[:1], geometry=WEST_PADDOCK))
    await other_ranch.acknowledge_edit(await other_ranch.move_herd())
    await other_ranch.move_herd(NORTH_PADDOCK)
    release = await post_release(server, geometry=WEST_FIRE)
    assert [each["reason"] for each in release["herds"]] == ["fence", "fence"]


async def test_a_move_that_has_just_become_due_selects_its_herd(server, ranch):
    await ranch.move_herd(NORTH_PADDOCK)
    due_at = datetime.now(UTC) + timedelta(hours=1)
    await ranch.move_herd(activate_at=due_at)
    ranch.set_time(due_at + timedelta(seconds=5))
    assert map_herds(await post_release(server, geometry=WEST_FIRE)) == {HERD_ID: "released"}


async def test_a_herd_without_a_recent_position_is_listed_until_it_reports(server, ranch, bulls):
    await report_position(ranch, bulls[0], (400, 100), age_s=3600)
    release = await post_release(server, geometry=WEST_FIRE)
    assert map_herds(release, "is_in_area", "unlocated_herds") == {"bulls": False}
    assert list_codes(release) == ["herds_unlocated"]

    await report_position(ranch, bulls[0], (400, 100), age_s=10)
    assert (await get_release(server, release))["unlocated_herds"] == []
    await report_position(ranch, bulls[1], (0, 0))
    progress = await get_release(server, release)
    assert map_herds(progress, "is_in_area", "unlocated_herds") == {"bulls": True}
    assert list_codes(progress) == ["herds_found_in_area"]

    herds = [{"ranch_id": ranch.id, "herd_id": "bulls"}]
    extended = await post_release(server, f"/{release['id']}/extend", herds=herds)
    assert (map_herds(extended, "reason")["bulls"], extended["unlocated_herds"]) == ("named", [])


async def test_ranches_are_released_whole_in_the_name_of_the_operator(server, ranch, other_ranch, bulls):
    token = (await join_by_invitation(server, None, "operator", name="Eva"))["token"]
    body = {"ranch_ids": [ranch.id], "name": "Flood"}
    release = (await server.send_request("POST", "/v1/releases", body, token=token)).json

    assert map_herds(release, "reason") == {HERD_ID: "ranch", "bulls": "ranch"}
    assert (release["geometry"], release["is_hazard"], await list_changes(other_ranch)) == (None, False, [])
    assert [each["author"] for each in await list_changes(ranch)] == ["Eva"]
    [event] = await list_events(ranch, "ranch_released")
    assert event["details"] == {"author": "Eva", "release_id": release["id"], "release_name": "Flood"}
    proof = await ranch.send_request("GET", f"/proof?edit_id={event['edit_id']}")
    assert "Eva" in proof.text


@pytest.mark.parametrize("headers", [{"Idempotency-Key": "fire"}, None])
async def test_concurrent_repetitions_save_one_release(server, ranch, bulls, headers):
    releases = await asyncio.gather(
        *(post_release(server, headers=headers, geometry=WEST_FIRE) for _ in "abc")
    )
    releases.append(await post_release(server, headers=headers, geometry=WEST_FIRE))
    assert len({each["id"] for each in releases}) == len(await list_changes(ranch)) == 1
    assert [each["details"]["herd_ids"] for each in await list_events(ranch, "ranch_released")] == [[HERD_ID]]


async def test_only_a_new_request_releases_a_herd_that_was_fenced_again(server, ranch, bulls):
    headers = {"Idempotency-Key": "fire"}
    first = await post_release(server, headers=headers, geometry=WEST_FIRE)
    await ranch.move_herd()
    repeated = await post_release(server, headers=headers, geometry=WEST_FIRE)
    assert (repeated["id"], map_herds(repeated)) == (first["id"], {HERD_ID: "fenced_again"})
    reply = await server.send_request("POST", "/v1/releases", {"geometry": EAST_FIRE}, headers=headers)
    assert_problem(reply, 422, "idempotency_key_reused")
    second = await post_release(server, geometry=WEST_FIRE)
    assert (second["id"] != first["id"], map_herds(second)) == (True, {HERD_ID: "released"})


async def test_a_locked_ranch_delays_no_other_and_is_released_later(server, ranch, other_ranch, bulls):
    await other_ranch.move_herd()
    async with write_ranch(ranch.database, ranch.id, ranch.now, timeout_s=30) as locked:
        await locked.connection.execute("SET LOCAL idle_in_transaction_session_timeout = 0")
        await locked.connection.execute("SELECT FROM ranches WHERE ranch_id = $1 FOR UPDATE", ranch.id)
        release = await post_release(server, geometry=WEST_FIRE)
        assert release["pending_ranch_ids"] == [ranch.id]
        assert "ranches_pending" in list_codes(release)
        assert (await list_released_ids(ranch), await list_released_ids(other_ranch)) == ([], [HERD_ID])
        collars = await get_release(server, release, f"/collars?ranch_id={ranch.id}")
        assert [each["cause"] for each in collars["items"]] == ["ranch_pending"] * 3
    await run_pass(other_ranch, waits_for_locks=True)

    async def is_applied():
        return not (await get_release(server, release))["pending_ranch_ids"]

    await wait_until("the ranch is released", is_applied)
    assert len(await list_changes(ranch)) == 1


async def test_a_release_preempts_an_import(server, ranch, bulls):
    is_locked = asyncio.Event()

    async def hold_lock():
        with contextlib.suppress(Exception):
            async with write_ranch(ranch.database, ranch.id, ranch.now, 30, "preemptible") as locked:
                is_locked.set()
                await locked.connection.execute("SELECT pg_sleep(25)")

    holder = asyncio.create_task(hold_lock())
    await is_locked.wait()
    await post_release(server, geometry=WEST_FIRE)
    async with asyncio.timeout(20):
        await holder
    assert await list_released_ids(ranch) == [HERD_ID]


@pytest.mark.usefixtures("without_passes")
async def test_an_edit_after_the_answer_follows_a_pending_release(server, ranch, bulls):
    version = (await ranch.client.get_herd(HERD_ID)).version
    release = await post_release(server, geometry=WEST_FIRE)
    assert map_herds(release) == {HERD_ID: "pending"}
    stale = {"herd_id": HERD_ID, "geometry": WEST_PADDOCK, "expected_version": version}
    assert_problem(await ranch.send_request("POST", "/edits", stale), 409, "stale_version")

    edit = await ranch.move_herd()
    await run_pass(ranch)

    assert "hazard_overlap" in [each.code for each in edit.warnings]
    assert (await ranch.client.get_herd(HERD_ID)).current_edit.id == edit.id
    assert len(await list_changes(ranch)) == 1
    assert map_herds(await get_release(server, release)) == {HERD_ID: "fenced_again"}
    assert {each["cause"] for each in (await get_release(server, release, "/collars"))["items"]} == {
        "fenced_again"
    }


@pytest.mark.usefixtures("without_passes")
@pytest.mark.parametrize("is_applied", [False, True])
async def test_a_delayed_edit_does_not_fence_a_released_herd(server, ranch, bulls, is_applied):
    await post_release(server, geometry=WEST_FIRE)
    if is_applied:
        await run_pass(ranch)
    headers = {"Idempotency-Key": "delayed", "Attempt-Time": str(time.time() - 300)}
    body = {"herd_id": HERD_ID, "geometry": WEST_PADDOCK}

    assert_problem(await ranch.send_request("POST", "/edits", body, headers), 503, "stale_attempt")
    assert await list_released_ids(ranch) == [HERD_ID]


@pytest.mark.usefixtures("without_passes")
async def test_a_read_after_the_answer_shows_a_pending_release(server, ranch, bulls):
    await post_release(server, geometry=WEST_FIRE)
    assert await list_released_ids(ranch) == [HERD_ID]


@pytest.mark.parametrize("field", ["geometry", "herds", "ranch_ids"])
async def test_a_split_during_the_selection_escapes_no_release(server, ranch, bulls, monkeypatch, field):
    select_herds = requests.select_herds

    async def select_and_split(*arguments):
        selection = await select_herds(*arguments)
        reply = await ranch.send_request("POST", "/herds", {"id": "calves", "dev_euis": ranch.dev_euis[:1]})
        assert reply.status == 201, reply.text
        return selection

    monkeypatch.setattr(requests, "select_herds", select_and_split)
    values = {
        "geometry": WEST_FIRE,
        "herds": [{"ranch_id": ranch.id, "herd_id": HERD_ID}],
        "ranch_ids": [ranch.id],
    }
    await post_release(server, **{field: values[field]})
    assert await list_released_ids(ranch) == ["bulls"] * (field == "ranch_ids") + ["calves", HERD_ID]


async def test_the_area_grows_under_one_release(server, ranch, bulls):
    release = await post_release(server, geometry=WEST_FIRE)
    await ranch.move_herd(make_polygon(make_rectangle(-200, 0, 0, 200)))
    path = f"/{release['id']}/extend"

    assert map_herds(await post_release(server, f"{path}?dry_run=true", 200, geometry=BOTH_FIRES)) == {
        "bulls": "selected"
    }
    for _ in range(2):
        extended = await post_release(server, path, geometry=BOTH_FIRES)
        assert map_herds(extended) == {"bulls": "released", HERD_ID: "fenced_again"}
    assert (extended["id"], len(await list_changes(ranch))) == (release["id"], 2)
    assert extended["area_ha"] == pytest.approx(140, rel=0.01)

    await ranch.move_herd(NORTH_PADDOCK)
    extended = await post_release(server, path, geometry=NORTH_PADDOCK)
    assert map_herds(extended) == {"bulls": "released", HERD_ID: "released"}
    await post_release(server, f"/{release['id']}/undo")
    assert (await get_fence(ranch, HERD_ID))["coordinates"][0][0][1] == pytest.approx(-43.491, abs=1e-3)
    assert_problem(await server.send_request("POST", f"/v1/releases{path}", {}), 409, "release_undone")


async def test_a_repeated_extension_returns_the_release_after_its_undo(server, ranch, bulls):
    release = await post_release(server, geometry=WEST_FIRE)
    path, headers = f"/{release['id']}/extend", {"Idempotency-Key": "extension"}
    await post_release(server, path, headers=headers, geometry=EAST_FIRE)
    await post_release(server, f"/{release['id']}/undo")
    repeated = await post_release(server, path, headers=headers, geometry=EAST_FIRE)
    assert map_herds(repeated) == {"bulls": "resumed", HERD_ID: "resumed"}
    assert await list_released_ids(ranch) == []


@pytest.mark.parametrize("selector", ["repetition", "herd", "ranch", "area"])
@pytest.mark.parametrize("change", ["fence", "pen", "scheduled move"])
async def test_a_further_request_suspends_what_was_saved_since_the_release(server, ranch, change, selector):
    await ranch.move_herd()
    release = await post_release(server, ranch_ids=[ranch.id])
    fields = {"dev_euis": ranch.dev_euis[:1]} if change == "pen" else {"herd_id": HERD_ID}
    activate_at = datetime.now(UTC) + timedelta(days=1) if change == "scheduled move" else None
    await ranch.client.save_edit(EditRequest(geometry=WEST_PADDOCK, activate_at=activate_at, **fields))
    path = "" if selector == "repetition" else f"/{release['id']}/extend"
    bodies = {
        "herd": {"herds": [{"ranch_id": ranch.id, "herd_id": HERD_ID}]},
        "area": {"geometry": WEST_FIRE},
    }
    plan_path = f"/collars/{ranch.dev_euis[0]}/plan"
    earlier_plan = (await ranch.send_request("GET", plan_path)).json

    for _ in range(2):
        result = await post_release(server, path, **bodies.get(selector, {"ranch_ids": [ranch.id]}))
    plan = (await ranch.send_request("GET", plan_path)).json
    assert (plan["current"]["edit"]["kind"], plan["moves"]) == ("release", [])
    assert [each["kind"] for each in await list_changes(ranch)] == ["release", "release"]

    await post_release(server, f"/{result['id']}/undo")
    plan = (await ranch.send_request("GET", plan_path)).json
    assert len(plan["moves"]) == len(earlier_plan["moves"])
    assert plan["current"]["is_individual"] == (change == "pen")


async def test_an_extension_reports_the_next_move_of_a_herd_that_was_fenced_again(server, ranch):
    await ranch.move_herd()
    release = await post_release(server, geometry=WEST_FIRE)
    await ranch.move_herd(NORTH_PADDOCK)
    await ranch.move_herd(EAST_PADDOCK, activate_at=datetime.now(UTC) + timedelta(days=1))
    extended = await post_release(server, f"/{release['id']}/extend", geometry=EAST_FIRE)
    assert (map_herds(extended), list_codes(extended)) == ({HERD_ID: "fenced_again"}, ["herds_approaching"])
    assert len(await list_events(ranch, "hazard_conflict")) == 1


async def test_an_undo_resumes_plans_and_leaves_fenced_herds_alone(server, ranch, bulls):
    later = await ranch.move_herd(NORTH_PADDOCK, activate_at=datetime.now(UTC) + timedelta(days=1))
    fence = await get_fence(ranch, HERD_ID)
    release = await post_release(server, geometry=BOTH_FIRES)
    await ranch.send_request("POST", "/herds", {"id": "calves", "dev_euis": ranch.dev_euis[:1]})
    refence = await move_herd(ranch, "bulls", NORTH_PADDOCK)
    expected = {"bulls": "fenced_again", "calves": "resumed", HERD_ID: "resumed"}

    preview = await post_release(server, f"/{release['id']}/undo?dry_run=true", 200)
    assert await list_released_ids(ranch) == ["calves", HERD_ID]
    results = [preview, *[await post_release(server, f"/{release['id']}/undo") for _ in range(2)]]

    for each in results:
        assert (map_herds(each), list_codes(each)) == (expected, ["hazard_remains", "herds_left_alone"])
    assert [each["kind"] for each in await list_changes(ranch)] == ["release", "undo"]
    assert await get_fence(ranch, HERD_ID) == await get_fence(ranch, "calves") == fence
    assert [each.id for each in (await ranch.client.get_herd(HERD_ID)).scheduled_edits] == [later.id]
    assert (await ranch.client.get_herd("bulls")).current_edit.id == refence.id


async def test_a_herd_resumes_when_the_last_of_its_releases_is_undone(server, ranch, bulls):
    first = await post_release(server, geometry=WEST_FIRE)
    second = await post_release(server, geometry=BOTH_FIRES)
    assert map_herds(await post_release(server, f"/{first['id']}/undo?dry_run=true", 200)) == {
        HERD_ID: "released"
    }
    assert map_herds(await post_release(server, f"/{first['id']}/undo")) == {HERD_ID: "released"}
    await post_release(server, f"/{second['id']}/undo")
    assert await list_released_ids(ranch) == []


async def test_an_undo_keeps_the_release_of_the_farmer(server, ranch, bulls):
    await ranch.client.release_ranch()
    release = await post_release(server, ranch_ids=[ranch.id])
    preview = await post_release(server, f"/{release['id']}/undo?dry_run=true", 200)
    assert map_herds(preview) == map_herds(await post_release(server, f"/{release['id']}/undo"))
    assert await list_released_ids(ranch) == ["bulls", HERD_ID]


async def test_progress_names_the_collars_that_are_still_fenced(server, ranch, bulls):
    first, second, third = ranch.dev_euis
    await report_position(ranch, second, (50, 60), age_s=3600)
    release = await post_release(server, geometry=WEST_FIRE)
    await ranch.acknowledge_edit((await ranch.client.get_release()).edit, [first])

    assert (await get_release(server, release))["fenced_count"] == 2
    page = await get_release(server, release, "/collars?limit=1")
    [collar] = page["items"]
    assert (collar["dev_eui"], collar["animal_id"], collar["cause"]) == (second, "NZ-1", "silent")
    assert list(collar["position"].values()) == pytest.approx(convert_offset(50, 60), abs=1e-5)
    rest = await get_release(server, release, f"/collars?cursor={page['next_cursor']}")
    assert [(each["dev_eui"], each["cause"]) for each in rest["items"]] == [(third, "never_heard")]

    async with ranch.database.write() as connection:
        await connection.execute(
            "INSERT INTO gateways (gateway_id, last_seen_at) VALUES ('hill', $1)", ranch.now - 3600
        )
    assert (await get_release(server, release, "/collars"))["items"][0]["cause"] == "gateway_silent"


async def test_a_misspelled_ranch_is_not_shown_as_having_no_fenced_collar(server, ranch, bulls):
    release = await post_release(server, ranch_ids=[ranch.id])
    reply = await server.send_request("GET", f"/v1/releases/{release['id']}/collars?ranch_id=missing")
    assert_problem(reply, 404, "not_found")
    assert len((await get_release(server, release, f"/collars?ranch_id={ranch.id}"))["items"]) == 5


async def test_the_area_is_a_hazard_until_it_is_ended(server, ranch, other_ranch, bulls):
    await other_ranch.move_herd(NORTH_PADDOCK)
    release = await post_release(server, geometry=WEST_FIRE, name="Ridge fire")

    async def list_hazard_names(each):
        request = EditRequest(herd_id=HERD_ID, geometry=make_polygon(make_rectangle(0, 0, 150, 150)))
        reply = await each.send_request("POST", "/edits?dry_run=true", request.model_dump(exclude_unset=True))
        return [
            item["parameters"]["names"] for item in reply.json["warnings"] if item["code"] == "hazard_overlap"
        ]

    [hazard] = await collect_items(ranch.client.list_features("hazard"))
    assert (hazard.name, hazard.release_id) == ("Ridge fire", release["id"])
    assert (await ranch.send_request("GET", f"/hazards/{hazard.id}")).json["name"] == "Ridge fire"
    assert_problem(await ranch.send_request("DELETE", f"/hazards/{hazard.id}"), 403, "release_hazard")
    assert await collect_items(other_ranch.client.list_features("hazard")) == []
    await other_ranch.client.put_feature(
        "paddock", "west", FeatureRequest(name="West", geometry=WEST_PADDOCK)
    )
    assert await collect_items(other_ranch.client.list_features("hazard")) == [hazard]
    await post_release(server, f"/{release['id']}/undo")
    assert await list_hazard_names(ranch) == await list_hazard_names(other_ranch) == [["Ridge fire"]]

    ended = await post_release(server, f"/{release['id']}/end", 200)
    assert (ended["is_hazard"], ended["ended_by"]) == (False, "administrator")
    assert await collect_items(ranch.client.list_features("hazard")) == []
    assert await list_hazard_names(ranch) == await list_hazard_names(other_ranch) == []


async def test_a_ranch_is_told_of_a_move_into_the_area(server, ranch, bulls):
    move = await move_herd(ranch, "bulls", WEST_PADDOCK, activate_at=datetime.now(UTC) + timedelta(hours=2))
    release = await post_release(server, geometry=WEST_FIRE, name="Ridge fire")
    assert (map_herds(release), "herds_approaching" in list_codes(release)) == ({HERD_ID: "released"}, True)
    [event] = await list_events(ranch, "hazard_conflict")
    assert (event["edit_id"], event["herd_id"], event["details"]["hazard_name"]) == (
        move.id,
        "bulls",
        "Ridge fire",
    )


async def test_an_area_can_cross_the_antimeridian(server, ranch, other_ranch):
    origin = (179.999, -16.8)
    await ranch.move_herd(make_polygon(make_rectangle(300, 0, 500, 200), origin=origin))
    await other_ranch.move_herd(make_polygon(make_rectangle(-5000, 0, -4800, 200), origin=origin))
    release = await post_release(
        server, geometry=make_polygon(make_rectangle(-900, 0, 350, 900), origin=origin)
    )
    assert [each["ranch_id"] for each in release["herds"]] == [ranch.id]
    assert release["area_ha"] == pytest.approx(112.5, rel=0.01)


def make_circle(position_count, radius_m=400):
    angles = [math.tau * index / position_count for index in range(position_count)]
    radii = [radius_m + 30 * (index % 2) for index in range(position_count)]
    return make_polygon([(r * math.cos(a), r * math.sin(a)) for r, a in zip(radii, angles, strict=True)])


def make_lattice(strip_count):
    """The strips have few positions, and their union has many."""
    offsets = range(0, 100 * strip_count, 100)
    strips = [make_rectangle(each, 0, each + 30, offsets.stop) for each in offsets]
    strips += [make_rectangle(0, each, offsets.stop, each + 30) for each in offsets]
    return {"type": "MultiPolygon", "coordinates": [make_polygon(each)["coordinates"] for each in strips]}


@pytest.mark.parametrize(
    ("body", "status", "code"),
    [
        ({}, 422, "invalid_request"),
        ({"ranch_ids": []}, 422, "invalid_request"),
        ({"geometry": {"type": "Point", "coordinates": [172.6, -43.5]}}, 422, "wrong_geometry_type"),
        ({"geometry": make_polygon([(0, 0), (200, 200), (200, 0), (0, 200)])}, 422, "self_intersection"),
        ({"geometry": close_rings([[165, -47], [179, -47], [179, -34], [165, -34]])}, 422, "too_wide"),
        (
            {"geometry": close_rings([[-170, -80], [0, -80], [179, -80], [179, 80], [0, 80], [-170, 80]])},
            422,
            "too_wide",
        ),
        ({"geometry": make_circle(20_100)}, 422, "too_many_corners"),
        ({"geometry": make_lattice(100)}, 422, "too_many_corners"),
        ({"geometry": WEST_FIRE, "ranch_ids": ["missing"]}, 422, "unknown_ranch"),
    ],
)
async def test_bad_input_releases_nothing(server, ranch, bulls, body, status, code):
    assert_problem(await server.send_request("POST", "/v1/releases", body), status, code)
    assert (
        await list_released_ids(ranch)
        == (await server.send_request("GET", "/v1/releases")).json["items"]
        == []
    )


async def test_a_detailed_area_has_a_small_hazard_that_covers_it(server, ranch, bulls):
    circle = make_circle(10_000, 20_000)
    await post_release(server, geometry=circle)
    [hazard] = await collect_items(ranch.client.list_features("hazard"))
    shape = shapely.geometry.shape(hazard.geometry)
    assert shapely.get_num_coordinates(shape) <= 2000
    assert shape.covers(shapely.geometry.shape(circle))


@pytest.mark.parametrize(
    ("filename", "content"),
    [
        (
            "fire.geojson",
            make_geojson({"Front": WEST_FIRE, "Origin": {"type": "Point", "coordinates": [1, 2]}}),
        ),
        ("fire.kml", make_kml(make_placemark("Front", WEST_FIRE["coordinates"][0]))),
        ("fire.gpx", make_gpx("Flight", WEST_FIRE["coordinates"][0][:-1])),
    ],
)
async def test_a_map_file_becomes_an_area(server, filename, content):
    async with CuestaClient(server.url, ADMIN_TOKEN) as client:
        area = await client.releases.import_area(content, filename)
    assert area.area_ha == pytest.approx(60, rel=0.01)


async def test_a_file_with_a_defective_feature_is_refused(server):
    content = make_geojson(
        {"Front": WEST_FIRE, "Flank": {"type": "Polygon", "coordinates": [[[1, 2], [3, "x"]]]}}
    )
    reply = await server.send_request("POST", "/v1/imports/release-area?filename=fire.json", content)
    assert_problem(reply, 422, "malformed_geometry", "Flank")


@pytest.mark.usefixtures("without_passes")
async def test_a_restore_applies_a_recent_release_but_no_undo(server, ranch, bulls, tmp_path):
    release = await post_release(server, geometry=WEST_FIRE)
    await back_up_and_restore(ranch.database, tmp_path / "first")
    await run_pass(ranch)
    await post_release(server, f"/{release['id']}/undo")
    await back_up_and_restore(ranch.database, tmp_path / "second")
    await run_pass(ranch)

    progress = await get_release(server, release)
    assert map_herds(progress) == {HERD_ID: "released"}
    assert [each["code"] for each in progress["failed_ranches"]] == ["restored"]
    await post_release(server, f"/{release['id']}/undo")
    await run_pass(ranch)
    progress = await get_release(server, release)
    assert (map_herds(progress), progress["failed_ranches"]) == ({HERD_ID: "resumed"}, [])


@pytest.mark.usefixtures("without_passes")
async def test_an_old_release_of_a_backup_waits_for_the_staff(server, ranch, bulls, tmp_path):
    release = await post_release(server, geometry=WEST_FIRE)
    async with ranch.database.write() as connection:
        await connection.execute("UPDATE release_tasks SET requested_at = requested_at - 86400")
    await back_up_and_restore(ranch.database, tmp_path / "backup")
    await run_pass(ranch)
    progress = await get_release(server, release)
    assert (map_herds(progress), list_codes(progress)[0]) == ({HERD_ID: "failed"}, "ranches_failed")

    await server.send_request("POST", f"/v1/releases/{release['id']}/extend", {})
    await run_pass(ranch)
    progress = await get_release(server, release)
    assert (map_herds(progress), progress["failed_ranches"]) == ({HERD_ID: "released"}, [])


async def test_a_release_is_pruned_after_its_changes_and_its_hazard(server, ranch, bulls):
    release = await post_release(server, geometry=WEST_FIRE)

    async def count_after_prune():
        await prune_history(ranch.database, 0, time.time() + 1)
        return len((await server.send_request("GET", "/v1/releases")).json["items"])

    await post_release(server, f"/{release['id']}/end", 200)
    assert await count_after_prune() == 1
    for geometry in (NORTH_PADDOCK, EAST_PADDOCK, WEST_PADDOCK):
        await ranch.acknowledge_edit(await ranch.move_herd(geometry))
        await ranch.check_rollouts()
    assert await count_after_prune() == 0


async def test_the_commands_release_follow_and_undo(server, ranch, bulls, run_command, tmp_path):
    (tmp_path / "fire.kml").write_bytes(make_kml(make_placemark("Front", WEST_FIRE["coordinates"][0])))
    await run_command(f"login --url {server.url} --token {ADMIN_TOKEN}")
    preview = await run_command("emergency release --area fire.kml --dry-run")
    assert "Dry run: 1 herd with 3 collars, in 1 ranch." in preview
    assert "NOT RELEASED" in preview
    release = await run_command("emergency release --area fire.kml --name 'Ridge fire' --json")
    assert "collars still fenced: 3" in await run_command(f"emergency show {release['id']} --timeout 0", 1)
    assert "never_heard" in await run_command(f"emergency collars {release['id']}")
    await run_command(f"emergency extend {release['id']} --herd {ranch.id}/bulls")
    assert await list_released_ids(ranch) == ["bulls", HERD_ID]
    assert "resumed" in await run_command(f"emergency undo {release['id']}")
    await run_command(f"emergency end {release['id']}")
    [listed] = await run_command("emergency --json")
    assert (listed["name"], listed["is_hazard"]) == ("Ridge fire", False)
    assert "is required" in await run_command("emergency release", 2)
