"""WARN4: a hazard on an unfenced walk is warned of.

Steps: two separate hazards are both named "Road". One runs beside the far side of the destination, and
the other between the herd's paddock and the destination, which do not join. Move the herd.
Expected: `hazard_on_route` for the road that the unfenced animals cross; or the second name is refused.
Bug: only `hazard_overlap`, with the location of the other road. Hazards are compared by name.
CONTROL=1: the names differ.
"""

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_line, build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    ranch.call_api(
        "PUT", "/hazards/between", {"name": "Road", "geometry": build_line((600, -900), (600, 900))}
    )
    status, response, _ = ranch.send_request(
        "PUT",
        "/hazards/beside",
        {"name": "Lane" if IS_CONTROL else "Road", "geometry": build_line((1202, -900), (1202, 900))},
    )
    if status in (409, 422):
        return
    assert status == 200, response
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    warnings = ranch.save_edit(build_paddock(3))["warnings"]
    if "hazard_on_route" not in [each["code"] for each in warnings]:
        yield (
            "the walk crosses a road at longitude -5.514; "
            f"got {[(each['code'], each['locations']) for each in warnings]}"
        )


def test_same_name_hides_hazard_on_route(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
