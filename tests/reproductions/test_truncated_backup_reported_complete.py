"""BAK2: `cuesta backup` exits 0 and leaves a truncated file if the disk refuses the last encrypted block.

Steps: register collars until the backup's last 64 KiB block has 4 to 8 KiB; run `cuesta backup` with a
file size limit (RLIMIT_FSIZE, in place of a full disk or quota) that lies 1 KiB into that block; restore
the file.
Expected: exit status 1 and no file, as for a limit in any earlier block.
Bug: "Wrote ...", exit status 0, and `cuesta restore` refuses the file.
CONTROL=1 puts the limit in the preceding block.
"""

import os
import resource
import subprocess

from tests.reproductions.support.clusters import EXECUTABLE, start_cluster
from tests.reproductions.support.commands import get_database_variables, run_operator_command, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

BLOCK_BYTES = 65536 + 16


def find_violations(cluster):
    ranch = Ranch(cluster)
    target_bytes = BLOCK_BYTES + 7000
    while (size_bytes := write_backup(cluster).stat().st_size) < target_bytes - 600:
        ranch.register_animals([2] * max(5, (target_bytes - size_bytes) // 110), "cows")
    assert size_bytes < BLOCK_BYTES + 8200, f"size_bytes={size_bytes}"
    limit_bytes, path = BLOCK_BYTES + (-5000 if IS_CONTROL else 1024), cluster.directory / "limited.zip.age"
    result = subprocess.run(
        [EXECUTABLE, "backup", path],
        env=os.environ | get_database_variables(cluster),
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes)),
    )
    print(f"exit_status={result.returncode}: {result.stdout}")
    if path.exists():
        exit_status, output = run_operator_command(cluster, "restore", path, "--replace")
        if exit_status:
            yield (
                f"backup exited {result.returncode} with {path.stat().st_size} of about {size_bytes} "
                f"bytes; restore: {output.strip()}"
            )


def test_truncated_backup_reported_complete():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
