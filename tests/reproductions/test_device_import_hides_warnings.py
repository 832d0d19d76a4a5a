"""WARN1 and API11: every import returns its new risks, and a command prints them.

Steps: the fence of "cows" crosses a recorded road. `cuesta network-server import` registers a further
collar in that herd.
Expected: the command prints the warnings of the API's response.
Bug: it prints only "Registered 1 collar".
Control: `cuesta collars import` registers the collar.
"""

from tests.reproductions.support.commands import run_command, write_file
from tests.reproductions.support.device_lists import serve_device_list
from tests.reproductions.support.ranch_actions import create_fenced_ranch, save_feature
from tests.reproductions.support.ranches import Animal
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_line
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, dev_eui = create_fenced_ranch(cluster), Animal().dev_eui
    save_feature(ranch, "hazards", "Highway", build_line((250, -100), (250, 500)))
    preview = ranch.call_api(
        "POST", "/collars?dry_run=true", {"collars": [{"dev_eui": dev_eui, "herd_id": "cows"}]}
    )
    assert "hazard_overlap" in list_warning_codes(preview), preview

    command = serve_device_list(dev_eui)
    if IS_CONTROL:
        command = ["collars", "import", write_file(ranch, "collars.csv", f"dev_eui\n{dev_eui}\n")]
    result = run_command(ranch, *command, "--herd", "cows")
    assert result.returncode == 0, result.stderr
    if "Highway" not in result.stdout + result.stderr:
        yield f"output={result.stdout + result.stderr!r}, but the API warns of {list_warning_codes(preview)}"


def test_device_import_hides_warnings(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
