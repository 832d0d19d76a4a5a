"""BAK3: Ctrl-C in the last 4 s of `cuesta restore --replace` looks like an aborted restore, but the data is
replaced.

Steps: write a backup, and save an edit. Start `cuesta restore --replace`, and send SIGINT while it still
shows "Restoring".
Expected: a command that ends without "Restored" has changed nothing, or says that it has.
Bug: exit status 130 and no output, the same as before the commit, and the edit is gone.
CONTROL=1 sends SIGINT before the commit.
"""

import os
import signal
import subprocess
import time

from tests.reproductions.support.clusters import EXECUTABLE, start_cluster
from tests.reproductions.support.commands import get_database_variables, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    path = write_backup(cluster)
    edit_path = f"/edits/{ranch.save_edit(build_paddock(0))['id']}"
    process = subprocess.Popen(
        [EXECUTABLE, "restore", path, "--replace"],
        env=os.environ | get_database_variables(cluster),
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    time.sleep(0.3)
    while not IS_CONTROL and process.poll() is None and ranch.send_request("GET", edit_path)[0] != 404:
        time.sleep(0.5)
    process.send_signal(signal.SIGINT)
    output = process.communicate()[0]
    if ranch.send_request("GET", edit_path)[0] == 404 and "restore" not in output.lower():
        yield f"exit status {process.returncode} and output {output!r}, but the database was replaced"


def test_interrupted_restore_replaces_data_silently():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
