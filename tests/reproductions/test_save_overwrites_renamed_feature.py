"""P8 and WARN4: a recorded hazard is warned of. `cuesta hazards save NAME` creates or replaces only the
feature NAME.

Steps: `cuesta hazards save Road highway.json`. Rename it to "Highway N-630" with the request that the
console sends, which keeps the id. Later, `cuesta hazards save Road lane.json` records another road. Do
the same with a paddock.
Expected: the ranch has both features, or the command is refused.
Bug: exit status 0, "Saved hazard Road.", and "Highway N-630" is gone. A fence across the highway then has
no warning.
Control: the second feature is named "Lane".
"""

from tests.reproductions.support.commands import run_command, write_file
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_line, build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    for collection, first_geometry, second_geometry in [
        ("hazards", build_line((450, -100), (450, 500)), build_line((5000, -100), (5000, 500))),
        ("paddocks", build_paddock(1), build_paddock(2)),
    ]:
        ranch = create_fenced_ranch(cluster)
        assert (
            run_command(
                ranch, collection, "save", "Road", write_file(ranch, "first.json", first_geometry)
            ).returncode
            == 0
        )
        [feature] = ranch.call_api("GET", f"/{collection}")["items"]
        ranch.call_api(
            "PUT",
            f"/{collection}/{feature['id']}",
            {
                "name": "Highway N-630",
                "geometry": feature["geometry"],
                "expected_revision": feature["revision"],
            },
        )
        result = run_command(
            ranch,
            collection,
            "save",
            "Lane" if IS_CONTROL else "Road",
            write_file(ranch, "second.json", second_geometry),
        )
        names = [item["name"] for item in ranch.call_api("GET", f"/{collection}")["items"]]
        if "Highway N-630" not in names:
            yield (
                f"{collection}: exit status {result.returncode}, "
                f"output={result.stdout + result.stderr!r}, {names=}; "
                "a move onto the lost feature has "
                f"warnings={list_warning_codes(ranch.save_edit(build_paddock(1)))}"
            )


def test_save_overwrites_renamed_feature(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
