"""IMP1, IMP2: a boundary is saved as the file has it, or needs approval.

Steps: import the six corners of one paddock from a survey whose `kind` column says what each corner is: a
post or a tree.
Expected: one paddock with six corners, as in 0.3.0. No value of the column is a kind of feature.
Bug: two triangles are saved as paddocks without approval. With one corner of the kind "gate", the import
is refused.
Control: the column is named `marker`.
"""

from tests.reproductions.support.files import upload_file
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import convert_offset
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

CORNERS = [(0, 0), (150, -50), (300, 0), (300, 300), (150, 350), (0, 300)]


def find_violations(cluster):
    for kinds in (["post"] * 3 + ["tree"] * 3, ["post"] * 3 + ["gate"] + ["post"] * 2):
        ranch = Ranch(cluster)
        rows = [
            "North,{},{},{}".format(kind, *convert_offset(*corner))
            for kind, corner in zip(kinds, CORNERS, strict=False)
        ]
        content = "\n".join([f"name,{'marker' if IS_CONTROL else 'kind'},longitude,latitude", *rows]).encode()
        status, result = upload_file(ranch, "paddocks", content, filename="survey.csv")
        saved = [
            (item["name"], len(item["geometry"]["coordinates"][0]) - 1, item["area_ha"])
            for item in ranch.call_api("GET", "/paddocks")["items"]
        ]
        if [item[:2] for item in saved] != [("North", 6)]:
            yield f"{kinds}: {status=}, {result.get('detail')}; saved (name, corner_count, area_ha): {saved}"


def test_corner_kind_column_splits_paddock(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
