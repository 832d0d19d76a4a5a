"""NOT2: once anyone has lost access, an unassigned destination's events are withheld. The command line must
not deny that.

Steps: `cuesta notifications add office --to URL` without --person, then `cuesta people remove Ana`.
Expected: the output does not say that `office` continues, because this removal withholds its alerts.
Bug: "These destinations belong to the ranch and continue: office." The next escape is withheld from it.
Control: the destination is added with --person '', so it belongs to the ranch.
"""

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.ranch_actions import create_fenced_ranch, report_escapes
from tests.reproductions.support.receivers import Receiver, get_destination
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, receiver = create_fenced_ranch(cluster), Receiver()
    ranch.call_api("POST", "/tokens", {"name": "Ana", "role": "farmer"})
    options = ["--person", ""] if IS_CONTROL else []
    result = run_command(
        ranch, "notifications", "add", "office", "--to", f"http://{receiver.address}/", *options
    )
    assert result.returncode == 0, result
    result = run_command(ranch, "people", "remove", "Ana")
    assert result.returncode == 0, result
    report_escapes(ranch, ranch.animals)
    assert wait_until(receiver.list_bodies, 30), "the webhook got no request"
    if "continue: office" in result.stdout + result.stderr and get_destination(ranch)["is_withheld"]:
        yield (
            f"the command printed {result.stdout!r}; "
            f"for the next escape the webhook got {receiver.list_bodies()[-1]}"
        )


def test_removal_misstates_withheld_destination(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
