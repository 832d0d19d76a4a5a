"""PLAN9: cancelling drops only that pending move, or both parts of a transit move.

Steps: a transit move to Far is planned for day 7 and postponed to day 8. The farmer then saves a transit
move to Far for tomorrow with `scheduled_moves: "keep"`, which removes day 8's transit fence and keeps its
destination. She cancels either day 8's redundant move or tomorrow's transit fence.
Expected: the first keeps both of tomorrow's moves; the second drops both and keeps day 8's.
Bug: each drops tomorrow's transit fence and day 8's move, and keeps tomorrow's destination, now an
unfenced walk.
CONTROL=1: the first transit move is saved for day 8, and not postponed.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

DAY_S = 86400


def save_transit_move(ranch, activate_at, **fields):
    return ranch.call_api(
        "POST",
        "/transit-moves",
        {
            "herd_id": "cows",
            "geometry": build_paddock(3),
            "paddock_name": "Far",
            "activate_at": format_time(activate_at),
            "transit_start_at": format_time(activate_at - 3600),
            **fields,
        },
    )


def find_violations(cluster):
    for cancelled_index, expected_indexes in [(2, [0, 1]), (0, [2])]:
        ranch, now = Ranch(cluster), int(time.time())
        ranch.save_edit(build_paddock(0))
        saved = save_transit_move(ranch, now + (8 if IS_CONTROL else 7) * DAY_S)
        if not IS_CONTROL:
            ranch.call_api(
                "PUT",
                "/herds/cows/plan",
                {
                    "moves": [
                        {"id": saved["transit"]["id"], "activate_at": format_time(now + 8 * DAY_S - 3600)},
                        {"id": saved["destination"]["id"], "activate_at": format_time(now + 8 * DAY_S)},
                    ]
                },
            )
        save_transit_move(ranch, now + DAY_S, scheduled_moves="keep")
        edit_ids = [move["id"] for move in ranch.call_api("GET", "/herds/cows/plan")["moves"]]
        assert len(edit_ids) == 3
        ranch.call_api("POST", f"/edits/{edit_ids[cancelled_index]}/cancel")
        indexes = [edit_ids.index(move["id"]) for move in ranch.call_api("GET", "/herds/cows/plan")["moves"]]
        if indexes != expected_indexes:
            names = ["transit on day 1", "Far on day 1", "Far on day 8"]
            yield (
                f"cancelled {names[cancelled_index]!r}: expected "
                f"{[names[each] for each in expected_indexes]}, "
                f"got {[names[each] for each in indexes]}"
            )


def test_cancellation_pairs_transit_with_former_destination(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
