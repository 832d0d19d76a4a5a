"""IMP5: an empty cell keeps a registered collar's value. files.md: `--herd` is the default "for a new
collar".

Steps: a list has a herd column. It gives a registered cow an ear tag, with an empty herd cell, and has
one new collar. Run `cuesta collars import FILE --herd calves --yes`.
Expected: the cow stays in "cows".
Bug: it joins "calves" and gets their fence. The preview does list the row as `changed`.
Control: no `--herd`, and the new collar's cell is "calves".
"""

from tests.reproductions.support.commands import run_command, write_file
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.ranches import Animal
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = create_fenced_ranch(cluster)
    ranch.register_animals([2], "calves")
    ranch.save_edit(build_paddock(1), herd_id="calves")
    content = (
        f"dev_eui,herd,ear_tag\n{ranch.animals[0].dev_eui},,A1\n"
        f"{Animal().dev_eui},{'calves' * IS_CONTROL},A2\n"
    )
    options = [] if IS_CONTROL else ["--herd", "calves"]
    run_command(
        ranch, "collars", "import", write_file(ranch, "collars.csv", content), "--yes", *options
    ).check_returncode()
    if (herd_id := ranch.get_collar(ranch.animals[0])["herd_id"]) != "cows":
        yield f"the registered collar with an empty herd cell has {herd_id=}"


def test_default_herd_overrides_empty_cell(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
