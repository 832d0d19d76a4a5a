"""SEC2, BAK6: a second restore makes an invitation usable again after it was accepted.

Steps: invite Ana as an owner; backup; Ana accepts; the database is lost; restore; `restore-tokens --all`,
which expires the invitation because it may have been used; restore the same backup with --replace; send
the invitation's code again.
Expected: 401, as in the replaced database.
Bug: 200 with a new owner token.
CONTROL=1 leaves out the second restore.
"""

import uuid

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, run_operator_command, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def accept_invitation(cluster, code):
    return send_request(
        cluster.url, code, "POST", "/v1/invitation/accept", headers={"Idempotency-Key": uuid.uuid4().hex}
    )[:2]


def find_violations(cluster):
    ranch = Ranch(cluster)
    code = ranch.call_api("POST", "/invitations", {"name": "Ana", "role": "owner"})["code"]
    backup_path = write_backup(cluster)
    assert accept_invitation(cluster, code)[0] in (200, 201)
    assert accept_invitation(cluster, code)[0] == 401
    cluster.lose_database()
    for arguments in (("restore", backup_path), ("restore-tokens", "--all")):
        exit_status, output = run_operator_command(cluster, *arguments)
        assert exit_status == 0, output
    assert accept_invitation(cluster, code)[0] == 401
    if not IS_CONTROL:
        restore_backup(cluster, backup_path)
    status, response = accept_invitation(cluster, code)
    if status != 401:
        yield (
            f"the used code got {status}, and its token got "
            f"{ranch.send_request('GET', '/people', token=response['token'])[0]} for GET /people"
        )


def test_used_invitation_works_again():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
