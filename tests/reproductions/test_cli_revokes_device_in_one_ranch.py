"""SEC4: `cuesta devices revoke` ends a lost device in all the ranches of this one
(docs/reference/people.md).

Steps: Eva's phone has ranches A and B. On her laptop she accepts an invitation to each with `cuesta
devices accept`, and `--ranch` reaches both. She loses the phone, finds it with `cuesta devices list` and
runs `cuesta devices revoke`.

Expected: the phone gets 401 in both ranches.
Bug: "Revoked device ID.", the phone leaves the list, and it still reads ranch A. `cuesta devices accept`
sends no Current-Token, so the laptop has one token for each ranch, and the command uses only the latest.
The revoking device is signed in to both ranches.
CONTROL=1: the laptop accepts one link from the phone's My devices, so that one token has both ranches.
"""

import json
import os
import subprocess

from tests.reproductions.support.clusters import EXECUTABLE
from tests.reproductions.support.people import (
    accept_invitation,
    call_api,
    create_invitation,
    get_read_status,
    invite_member,
)
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    home_directory = str(cluster.directory / "home")
    variables = {name: value for name, value in os.environ.items() if not name.startswith("CUESTA_")}
    variables |= {"HOME": home_directory, "XDG_CONFIG_HOME": home_directory}

    def run_command(*arguments, check=True):
        return subprocess.run(
            [EXECUTABLE, *arguments],
            env=variables,
            capture_output=True,
            text=True,
            check=check,
            stdin=subprocess.DEVNULL,
        )

    def list_lost_phones():
        devices = json.loads(run_command("devices", "list", "--json").stdout)
        return [device for device in devices if device["device_name"] == "lost-phone"]

    ranches, phone_token = [Ranch(cluster), Ranch(cluster)], None
    for ranch in ranches:
        phone_token = accept_invitation(cluster, create_invitation(ranch, "Eva"), "lost-phone", phone_token)
    codes = (
        [call_api(cluster, phone_token, "POST", "/v1/identity/invitations")["code"]]
        if IS_CONTROL
        else [invite_member(ranch, "Eva") for ranch in ranches]
    )
    for code in codes:
        run_command("devices", "accept", f"{cluster.url}/console/#invitation={code}")
    for ranch in ranches:
        run_command("herds", "list", "--ranch", ranch.ranch_id)
    result = run_command("devices", "revoke", list_lost_phones()[0]["id"], check=False)
    output = (result.stdout + result.stderr).strip()
    statuses = [get_read_status(ranch, phone_token) for ranch in ranches]
    if 200 in statuses:
        yield f"the command printed {output!r}, but the phone's reads of ranches A and B get {statuses}"


def test_cli_revokes_device_in_one_ranch(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
