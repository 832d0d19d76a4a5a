"""WARN1: every import returns its new risks. API1 and API9: the client's repetition of a write is safe.

Steps: herd `bulls` has a fence that a recorded road crosses. `cuesta collars import --yes` moves a cow
into that herd. A proxy drops the response to the first attempt of the save, so the client repeats it with
the same key.
Expected: the output has the hazard warning, as it has without the fault.
Bug: exit status 0, no warning, and the row is `unchanged`, although the collar changed its herd and
fence.
Control: no response is dropped.
"""

import json

from tests.reproductions.support.commands import run_command, write_file
from tests.reproductions.support.http_proxy import Proxy, drop_first_write_response
from tests.reproductions.support.ranch_actions import create_fenced_ranch, save_feature
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_line, build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = create_fenced_ranch(cluster, 2)
    save_feature(ranch, "hazards", "road", build_line((1950, -100), (1950, 500)))
    ranch.call_api("POST", "/herds", {"id": "bulls"})
    ranch.call_api("POST", "/edits", {"herd_id": "bulls", "geometry": build_paddock(6)})
    animal = ranch.animals[0]
    path = write_file(ranch, "collars.csv", f"dev_eui,herd\n{animal.dev_eui},bulls\n")
    proxy = Proxy(cluster.url) if IS_CONTROL else Proxy(cluster.url, drop_first_write_response())
    result = run_command(ranch, "collars", "import", path, "--yes", "--json", url=proxy.url)
    assert result.returncode == 0 and ranch.get_collar(animal)["herd_id"] == "bulls", result
    output = json.loads(result.stdout)
    if "hazard_overlap" not in list_warning_codes(output):
        yield (
            f"the collar joined bulls; got warnings={output['warnings']}, "
            f"status={output['rows'][0]['status']!r}; "
            "the herd has "
            f"{sorted({warning['code'] for warning in ranch.call_api('GET', '/herds/bulls')['warnings']})}"
        )


def test_import_retry_loses_warnings(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
