"""Plans under pruning and restores."""

import time

import pytest

from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.maintenance.retention import prune_history
from tests.support.api import HERD_ID, allocate_dev_euis
from tests.support.plans import DAY_S
from tests.support.risks import BETWEEN_A_AND_B
from tests.support.storage import FLEET_KEY


async def test_pruning_changes_no_plan(farmer, collars):
    await farmer.move("Pen", collars[:1])
    await farmer.move("B", day=1)
    await farmer.move("C", day=9)
    await farmer.deliver()
    farmer.set_day(1)
    expected_fences = await farmer.deliver()
    farmer.set_day(3)
    await prune_history(farmer.ranch.database, DAY_S, farmer.ranch.now)

    removal = await farmer.move(None, urgent=True, scheduled_moves="cancel")
    await farmer.deliver()
    farmer.set_day(5)
    await prune_history(farmer.ranch.database, DAY_S, farmer.ranch.now)
    await farmer.undo(removal)
    assert (await farmer.deliver(), await farmer.get_herd_plan()) == (expected_fences, ["B", "C"])
    await farmer.get("/proof", dev_eui=collars[1], at=farmer.get_time(1), refusal="history_unavailable")


async def test_pruning_keeps_the_handover_of_a_reissued_edit(farmer):
    await farmer.send("PUT", "/paddocks/AB", {"name": "AB", "geometry": BETWEEN_A_AND_B})
    edit = await farmer.move("AB")
    await farmer.move("B", day=9)
    await farmer.deliver()
    await farmer.send("PUT", "/herds/heifers/plan", {"moves": []})
    await farmer.deliver()
    farmer.set_day(3)
    await prune_history(farmer.ranch.database, DAY_S, farmer.ranch.now)
    plan = await farmer.get(f"/collars/{farmer.ranch.dev_euis[0]}/plan")
    assert plan["current"]["edit"]["previous_geometry"] == edit["previous_geometry"] is not None


async def test_pruning_keeps_the_warnings_for_a_retired_collar_that_returns(farmer, collars):
    await farmer.move("Pen", collars[:1])
    await farmer.deliver()
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    farmer.set_day(3)
    await prune_history(farmer.ranch.database, DAY_S, farmer.ranch.now)
    result = await farmer.post("/collars", {"collars": [{"dev_eui": collars[0], "herd_id": "spares"}]})
    assert [warning["code"] for warning in result["warnings"]] == ["fence_removed"]


async def test_a_move_that_a_restore_lost_is_flagged_until_it_is_replaced(farmer, collars, tmp_path):
    await farmer.move("B", day=5)
    await farmer.deliver()
    await write_backup(farmer.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await farmer.move("C", day=5)
    await farmer.deliver()
    await restore_backup(farmer.ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await farmer.deliver()

    assert "restores_fences" in [each["code"] for each in (await farmer.move("D", day=9))["warnings"]]
    collar = await farmer.get(f"/collars/{collars[0]}")
    assert (collar["status"], collar["flags"]) == ("pending", ["unknown_version"])
    await farmer.deliver()
    farmer.set_day(5)
    assert await farmer.deliver(silent=collars) == ["B"] * 3


async def test_a_cancellation_does_not_send_the_restored_fence_to_a_herd_that_has_moved(farmer, tmp_path):
    move = await farmer.move("B", day=5)
    await farmer.deliver()
    await write_backup(farmer.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await farmer.move("C", scheduled_moves="cancel")
    await farmer.deliver()
    await restore_backup(farmer.ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await farmer.cancel(move, refusal="unknown_version")
    await farmer.deliver()
    await farmer.cancel(move, refusal="unknown_version")
    await farmer.move("C", scheduled_moves="keep")
    await farmer.cancel(move)
    assert await farmer.deliver() == ["C"] * 3


async def test_a_restored_herd_is_ready_only_after_its_collars_have_reported(farmer, collars, tmp_path):
    ranch = farmer.ranch

    async def get_readiness():
        await ranch.check_rollouts()
        event_types = [event["type"] for event in (await farmer.get("/events"))["items"]]
        herd = await farmer.get_herd()
        return herd["readiness"], herd["ready_count"], event_types.count("herd_ready")

    await write_backup(ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await restore_backup(ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    assert await get_readiness() == ("waiting", 0, 0)
    await farmer.deliver(silent=collars[:1])
    assert await get_readiness() == ("waiting", 2, 0)
    await farmer.deliver()
    assert await get_readiness() == ("ready", 3, 1)


async def restore_present_state(farmer, directory):
    await write_backup(farmer.ranch.database, directory / "backup.zip", FLEET_KEY)
    await restore_backup(farmer.ranch.database, directory / "backup.zip", replace=True, fleet_key=FLEET_KEY)


async def test_a_collar_is_awaited_until_it_has_reported_its_stored_version_too(farmer, collars, tmp_path):
    await restore_present_state(farmer, tmp_path)
    await farmer.deliver(silent=collars[:1])
    for fields, expected_readiness in [
        ({"reported_stored_version": None}, "waiting"),
        ({"stored_reported_at": time.time() - 600}, "waiting"),
        ({"stored_reported_at": time.time()}, "ready"),
    ]:
        await farmer.ranch.report_contact(collars[0], reported_version=farmer.first_edit["version"], **fields)
        assert (await farmer.get_herd())["readiness"] == expected_readiness


async def test_a_collar_that_never_reports_stops_blocking_its_herd(farmer, collars, tmp_path):
    move = await farmer.move("B", day=5)
    await restore_present_state(farmer, tmp_path)
    await farmer.deliver(silent=collars[:1])
    await farmer.cancel(move, refusal="unknown_version")
    farmer.set_day(1)
    await farmer.cancel(move)


async def test_a_collar_that_reports_a_lost_fence_and_dies_stops_blocking_its_herd(farmer, collars, tmp_path):
    move = await farmer.move("B", day=5)
    await farmer.deliver()
    await write_backup(farmer.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await farmer.move("Pen", collars[:1], scheduled_moves="keep")
    await farmer.deliver()
    await restore_backup(farmer.ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    farmer.set_day(1)
    await farmer.deliver()
    await farmer.cancel(move, refusal="unknown_version")
    farmer.set_day(2)
    await farmer.cancel(move)


@pytest.mark.parametrize("has_lost_fence", [True, False])
@pytest.mark.parametrize("operation", ["registration", "replacement"])
async def test_a_collar_that_enters_service_gets_the_restored_fence_only_without_a_later_one(
    farmer, collars, tmp_path, operation, has_lost_fence
):
    [dev_eui] = allocate_dev_euis(1)
    request = {
        "registration": ("/collars", {"collars": [{"dev_eui": dev_eui, "herd_id": HERD_ID}]}),
        "replacement": (f"/collars/{collars[0]}/replace", {"dev_eui": dev_eui}),
    }[operation]
    await write_backup(farmer.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await farmer.move("B")
    if has_lost_fence:
        await farmer.post(*request)
    await farmer.deliver()
    await restore_backup(farmer.ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await farmer.post(*request)

    async def is_withheld():
        records = (await load_ranch(farmer.ranch.database, farmer.ranch.id, FLEET_KEY)).collars
        [record] = [each for each in records if each.dev_eui == dev_eui]
        return record.assignments[0].version <= record.restored_version

    assert await is_withheld()
    farmer.set_day(1)
    version = farmer.devices[dev_eui].active.version if has_lost_fence else 0
    await farmer.ranch.report_contact(dev_eui, reported_version=version, reported_stored_version=0)
    assert await is_withheld() == has_lost_fence
    await farmer.move("B")
    assert not await is_withheld()


async def test_a_herd_edit_warns_that_it_sends_a_restored_pen_again(farmer, collars, tmp_path):
    await farmer.move("B", day=5)
    await farmer.move("Pen", collars[:1], scheduled_moves="keep")
    await farmer.deliver()
    await write_backup(farmer.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await farmer.move("D", collars[:1], scheduled_moves="keep")
    await farmer.deliver()
    await restore_backup(farmer.ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await farmer.deliver()
    warnings = (await farmer.move("C", scheduled_moves="cancel"))["warnings"]
    [warning] = [each for each in warnings if each["code"] == "restores_fences"]
    assert (warning["code"], warning["dev_euis"]) == ("restores_fences", collars[:1])


async def test_a_long_plan_is_kept_at_once_after_each_restore(farmer, collars, tmp_path):
    for day in range(100, 160):
        await farmer.move("B", day=day)
    await write_backup(farmer.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    for paddock in "CD":
        await restore_backup(
            farmer.ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY
        )
        await farmer.move(paddock, urgent=True, scheduled_moves="keep")
        assert await farmer.deliver() == [paddock] * 3
        assert await farmer.get_herd_plan() == [paddock] + ["B"] * 60
