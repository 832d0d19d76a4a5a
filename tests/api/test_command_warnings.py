"""How commands show warnings and ask before a risk, and how they read and print local times."""

import io
import sys
import zoneinfo
from datetime import timedelta
from importlib.resources import files

import pytest

from cuesta.cli.common.time_zones import RanchTimeZone
from cuesta.cli.ranch import review
from cuesta.schema.features import FeatureRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.time_zones import load_time_zone
from tests.support.api import ADMIN_TOKEN, EAST_PADDOCK, HERD_ID, WEST_PADDOCK
from tests.support.resources import TOMORROW
from tests.support.shapes import make_polygon, make_rectangle

ROTATE = "plan rotate heifers East West --from 2090-01-10T06:00"


@pytest.fixture(autouse=True)
async def save_map(ranch):
    for name, geometry in [("West", WEST_PADDOCK), ("East", EAST_PADDOCK)]:
        await ranch.client.put_feature("paddock", name, FeatureRequest(name=name, geometry=geometry))
    road = FeatureRequest(name="Highway", geometry=make_polygon(make_rectangle(400, -50, 410, 250)))
    await ranch.client.put_feature("hazard", "road", road)
    await ranch.move_herd()


async def test_plan_commands_print_the_worst_warning_first(run_as_farmer):
    for command_line in (
        f"{ROTATE} --dry-run",
        ROTATE,
        "plan postpone heifers",
        "plan show heifers",
        "herds",
    ):
        errors = await run_as_farmer(command_line, returns_errors=True)
        assert errors.startswith("warning: The fence overlaps or comes within 5 m of a hazard: Highway.")
        assert "cuesta move heifers --to East --transit --at 2090-01-1" in errors
    assert "hazard_overlap, unfenced_walk" in await run_as_farmer("plan show heifers")
    await run_as_farmer("plan stop heifers")
    assert await run_as_farmer("plan show heifers", returns_errors=True) == ""


@pytest.mark.parametrize(
    ("options", "answer", "is_saved"), [("", "n\n", False), ("", "y\n", True), ("--yes", "", True)]
)
async def test_a_terminal_asks_before_a_new_risk(
    run_as_farmer, ranch, monkeypatch, options, answer, is_saved
):
    monkeypatch.setattr(review, "has_terminal", lambda: True)
    monkeypatch.setattr(sys, "stdin", io.StringIO(answer))
    errors = await run_as_farmer(f"{ROTATE} {options}", 0 if is_saved else 1, returns_errors=True)
    assert errors.count("The fence overlaps") == 1
    assert len((await ranch.client.get_plan(HERD_ID)).moves) == 2 * is_saved
    for command_line in (
        "plan stop heifers",
        "release",
    ):  # A question would fail, because the input has ended.
        await run_as_farmer(command_line)


async def test_moves_follow_a_redrawn_paddock_on_request(run_as_farmer, ranch):
    await run_as_farmer(ROTATE)
    assert "cuesta plan update heifers" in await run_as_farmer(
        "paddocks save East west.json", returns_errors=True
    )
    await run_as_farmer("plan update heifers")
    plan = await ranch.client.get_plan(HERD_ID)
    assert (plan.warnings, plan.moves[0].geometry) == ([], plan.current_edit.geometry)


@pytest.mark.parametrize(
    ("start", "expected_times"),
    [
        ("2090-04-01T02:30", ["02:30+1300", "02:30+1300", "02:30+1200"]),
        ("2090-09-23T02:30", ["02:30+1200", "03:30+1300", "02:30+1300"]),
        ("2090-09-23T02:30+12:00", ["02:30+1200", "03:30+1300", "02:30+1300"]),
    ],
)
async def test_a_rotation_passes_through_a_clock_change_with_a_note(
    run_as_farmer, ranch, start, expected_times
):
    errors = await run_as_farmer(f"plan rotate heifers West --rounds 3 --from {start}", returns_errors=True)
    assert errors.startswith("note: A clock change")
    moves = (await ranch.client.get_plan(HERD_ID)).moves
    time_zone = load_time_zone("Pacific/Auckland")
    assert [f"{move.activate_at.astimezone(time_zone):%H:%M%z}" for move in moves] == expected_times
    assert [[each.code for each in move.warnings] for move in moves] == [[], ["clock_change"], []]


async def test_commands_print_times_with_the_offsets_of_the_server(ranch):
    detail = await ranch.client.get_ranch()
    outdated_zone = RanchTimeZone(detail.model_copy(update={"time_zone": "UTC"}))
    for period in detail.utc_offsets[1:]:
        for time in (period.starts_at, period.starts_at - timedelta(seconds=1)):
            expected = time.astimezone(load_time_zone(detail.time_zone))
            assert f"{time.astimezone(outdated_zone):%c %Z}" == f"{expected:%c %Z}"
    assert len(detail.utc_offsets) == 15


async def test_the_time_zone_database_of_the_host_is_not_used(ranch, tmp_path):
    (tmp_path / "America").mkdir()
    (tmp_path / "America/Phoenix").write_bytes((files("tzdata.zoneinfo") / "UTC").read_bytes())
    zoneinfo.reset_tzpath([tmp_path])
    try:
        await ranch.admin.put_ranch(RanchRequest(time_zone="America/Phoenix"))
        edit = await ranch.move_herd(activate_at_local="2090-12-10T06:00")
    finally:
        zoneinfo.reset_tzpath()
    assert edit.activate_at.hour == 13


@pytest.mark.parametrize("command", ["postpone", "update"])
async def test_plan_command_fails_if_a_release_has_suspended_the_moves(run_as_farmer, ranch, command):
    await run_as_farmer(ROTATE)
    await ranch.send_request("POST", "/release")
    assert "has suspended the moves of herd 'heifers'" in await run_as_farmer(f"plan {command} heifers", 2)


async def test_plan_rotate_keeps_suspended_moves_and_plan_stop_drops_them(run_as_farmer, ranch):
    await run_as_farmer(ROTATE)
    await ranch.send_request("POST", "/release")
    for command, is_suspended in [(ROTATE.replace("2090", "2091"), True), ("plan stop heifers", False)]:
        await run_as_farmer(command)
        assert ("Suspended by" in await run_as_farmer("plan show heifers")) == is_suspended


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A suspended move cannot get another time.")
async def test_suspended_moves_can_be_postponed(run_as_farmer, ranch):
    await run_as_farmer(ROTATE)
    await ranch.send_request("POST", "/release")
    await run_as_farmer("plan postpone heifers")


async def test_a_transfer_states_the_moves_that_it_drops(server, ranch, other_ranch, run_command):
    await ranch.move_herd()
    await ranch.move_herd(EAST_PADDOCK, activate_at=TOMORROW)
    await other_ranch.move_herd()
    options = f"--url {server.url} --token {ADMIN_TOKEN} --ranch {ranch.id} --dry-run"
    output = await run_command(f"collars transfer {ranch.dev_euis[0]} {other_ranch.id} heifers {options}")
    assert "Drops the move of 1 collar of heifers" in output
    assert "no fence" not in output
