"""A shapefile whose .dbf and .shx have different record counts must not be saved without approval."""

import shapely

from tests.reproductions.support.files import build_archive, build_paddocks, build_shapefile, upload_file
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    paddocks = build_paddocks(["Ash", "Birch", "Cedar", "Elm", "Fir"])
    complete = build_shapefile(paddocks)
    reduced = (
        complete
        if IS_CONTROL
        else build_shapefile({name: paddocks[name] for name in paddocks if name != "Birch"})
    )
    for case, shape_files, table_files in (
        ("fewer .dbf records", complete, reduced),
        ("more .dbf records", reduced, complete),
    ):
        archive = build_archive(shape_files | {"farm.dbf": table_files["farm.dbf"]})
        status, result = upload_file(Ranch(cluster), "paddocks", archive, filename="farm.zip")
        if status in (409, 422) and not IS_CONTROL:
            continue
        assert status == 200, f"{status=}: {result}"
        saved = {
            feature["name"]: shapely.geometry.shape(feature["geometry"]) for feature in result["features"]
        }
        misnamed = [
            name
            for name in saved
            if not shapely.geometry.shape(paddocks[name]).contains(saved[name].centroid)
        ]
        if misnamed or len(saved) != len(paddocks):
            yield (
                f"{case}: saved {list(saved)} with notes={result['notes']}; "
                f"{misnamed} have another paddock's boundary"
            )


def test_shapefile_record_count_mismatch(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
