"""BAK7: after a restore, the backend moves a flagged collar to the backup's paddock although no farmer has
chosen a fence.

Steps: a herd has a plan of 40 moves; one animal is penned for a short time; backup; the farmer drops the
plan and moves the herd to paddock 5, which all collars confirm; restore --replace; all collars report and
are flagged `unknown_version`; nobody does anything while the backup's first two moves become due.
Expected: every collar keeps paddock 5 and "gets no downlinks" until a farmer chooses a fence.
Bug: the formerly penned collar is sent the dropped plan under new versions, and enforces the backup's
paddock.
CONTROL=1 uses a plan of 20 moves.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

MOVE_COUNT = 20 if IS_CONTROL else 40


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2, 2))
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    first_move_at = int(time.time()) + 55
    times = [first_move_at, first_move_at + 30] + [
        first_move_at + day * 86400 for day in range(1, MOVE_COUNT - 1)
    ]
    ranch.call_api(
        "PUT",
        "/herds/cows/plan",
        {
            "moves": [
                {"geometry": build_paddock(0, (index + 1) % 3), "activate_at": format_time(at)}
                for index, at in enumerate(times)
            ]
        },
    )
    ranch.save_edit(
        build_paddock(0),
        dev_euis=[ranch.animals[2].dev_eui],
        herd_id=None,
        until=format_time(time.time() + 8),
    )
    ranch.exchange_frames(10)
    ranch.wait_until_ready()
    backup_path = write_backup(cluster)
    ranch.save_edit(build_paddock(5), scheduled_moves="cancel")
    ranch.wait_until_ready()
    for animal in ranch.animals:
        animal.walk_to(get_center(5))
    restore_backup(cluster, backup_path)
    ranch.exchange_frames(3)
    flags = [ranch.get_collar(animal)["flags"] for animal in ranch.animals]
    assert all("unknown_version" in each for each in flags), flags
    assert time.time() < first_move_at, "the set-up ended after the first move"
    change_count = len(ranch.call_api("GET", "/changes")["items"])
    while time.time() < times[1] + 5:
        ranch.exchange_frames(1)
    assert len(ranch.call_api("GET", "/changes")["items"]) == change_count
    for name, animal in zip(("first", "second", "formerly penned"), ranch.animals, strict=False):
        collar = select_fields(ranch.get_collar(animal), "status flags confirmed_version desired_version")
        print(name, collar)
        if not animal.is_enforcing(build_paddock(5)):
            yield (
                f"the {name} collar left paddock 5 without a farmer's choice; "
                "enforces the backup's second move: "
                f"{animal.is_enforcing(build_paddock(0, 2))}; containment={animal.take_fix()}; {collar}"
            )


def test_long_plan_overrides_kept_fence():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
