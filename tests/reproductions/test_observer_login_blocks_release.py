"""PLAN14 and SEC1: a farmer may release her ranch; a person in the staff and in a ranch acts with the higher
role.

Steps: a farmer runs `cuesta devices accept` for her ranch, and later for an invitation as an observer of
the staff. She runs `cuesta login --ranch ID`, as the manual says, and `cuesta release --ranch ID`.
Expected: the ranch is released.
Bug: 403 and exit status 2. The observer's login is selected for every ranch, and no command selects the
farmer's again.
Control: she accepts the invitations in the other order.
"""

import subprocess

from tests.reproductions.support.clusters import EXECUTABLE
from tests.reproductions.support.commands import build_environment
from tests.reproductions.support.people import call_api, create_invitation
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0))
    environment = {
        name: value for name, value in build_environment(ranch).items() if not name.startswith("CUESTA_")
    }
    options = {"env": environment, "capture_output": True, "text": True}
    codes = [
        create_invitation(ranch, "Ana"),
        call_api(
            cluster, cluster.admin_token, "POST", "/v1/staff/invitations", {"name": "Ana", "role": "observer"}
        )["code"],
    ]
    for code in codes[:: -1 if IS_CONTROL else 1]:
        subprocess.run(
            [EXECUTABLE, "devices", "accept", f"{cluster.url}/console/#invitation={code}"],
            check=True,
            **options,
        )
    subprocess.run([EXECUTABLE, "login", "--ranch", ranch.ranch_id], check=True, **options)
    result = subprocess.run([EXECUTABLE, "release", "--ranch", ranch.ranch_id], **options)
    if not ranch.get_herd()["is_released"]:
        yield f"exit status {result.returncode}: {result.stderr!r}"


def test_observer_login_blocks_release(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
