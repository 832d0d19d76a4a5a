"""SEC4, BAK6: after-restore revokes a token without the secrets that it created, and reinstates those.

Steps: the owner Ana creates the owner token "gate-script"; backup; Ana is removed, which revokes both
tokens; the database is lost, and the backup is restored into an empty one; in after-restore the operator
ends every row that is named Ana.
Expected: "gate-script", whose secret Ana has, is revoked with her token, as by every other revocation (or
the list names its creator).
Bug: it is reinstated, and Ana's copy of it can release the ranch.
CONTROL=1 ends Ana's access with `DELETE /people/{id}` instead of in after-restore.
"""

import re
import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import run_operator_command, write_backup
from tests.reproductions.support.ranch_actions import send_write
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    ranch.call_api("POST", "/tokens", {"name": "Berta", "role": "owner"})
    ana = ranch.call_api("POST", "/tokens", {"name": "Ana", "role": "owner"})
    status, script = send_write(
        ranch, "POST", "/tokens", {"name": "gate-script", "role": "owner"}, ana["token"]
    )
    assert status == 201, script
    backup_path = write_backup(cluster)
    ranch.call_api("DELETE", f"/people/{ana['person_id']}")
    assert ranch.send_request("GET", "/herds", token=script["token"])[0] == 401, (
        "the removal did not revoke gate-script"
    )
    cluster.lose_database()
    exit_status, output = run_operator_command(cluster, "restore", backup_path)
    assert exit_status == 0, output
    if IS_CONTROL:
        ranch.call_api("DELETE", f"/people/{ana['person_id']}")
    output = run_operator_command(cluster, "after-restore", input_text="\n\n\n")[1]
    numbers = re.findall(r"^\W*(\d+)\s.*\bAna\b", output, re.MULTILINE)
    assert numbers or IS_CONTROL, output
    output = run_operator_command(
        cluster,
        "after-restore",
        input_text=f"{format_time(time.time() - 5)}\n{' '.join(numbers) or 'none'}\n\n",
    )[1]
    print(output)
    assert ranch.send_request("GET", "/herds", token=ana["token"])[0] == 401, "Ana's token is valid"
    status, _ = send_write(ranch, "POST", "/release", {}, script["token"])
    if status != 401:
        yield (
            f"Ana was ended in after-restore, but the token that she created got {status} for POST "
            "/release; expected 401"
        )


def test_ended_token_keeps_descendants():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
