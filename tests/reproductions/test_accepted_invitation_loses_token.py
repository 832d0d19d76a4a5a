"""API12 and SEC2: `cuesta devices accept` saves the login of an invitation, which works once.

Steps: accept an invitation. The acceptance succeeds, and a proxy answers the following read with one 500.
Run the command again, and then `cuesta herds`.
Expected: the machine is logged in.
Bug: the token that the command had received is discarded, and the repetition gets "already been used".
Control: no read fails.
"""

import subprocess

from tests.reproductions.support.clusters import EXECUTABLE
from tests.reproductions.support.commands import build_environment
from tests.reproductions.support.http_proxy import Proxy
from tests.reproductions.support.people import create_invitation
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, actions = Ranch(cluster), iter([] if IS_CONTROL else [(500, {}, False)])
    proxy = Proxy(cluster.url, lambda method, *_: next(actions, "forward") if method == "GET" else "forward")
    environment = {
        name: value for name, value in build_environment(ranch).items() if not name.startswith("CUESTA_")
    }
    options = {"env": environment, "capture_output": True, "text": True}
    link = f"{proxy.url}/console/#invitation={create_invitation(ranch, 'Ana')}"
    errors = [subprocess.run([EXECUTABLE, "devices", "accept", link], **options).stderr for _ in range(2)]
    if subprocess.run([EXECUTABLE, "herds"], **options).returncode:
        yield f"no login was saved; {errors=}"


def test_accepted_invitation_loses_token(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
