"""BAK7: after a restore, a herd is ready again once its collars have reported.

Steps: restore a backup while the clock is 2 h ahead (CONTROL=1: it is correct). Correct the clock.
Expected: the herd is ready after its collars' reports. Bug: it is waiting until the wrong time.
"""

import time

from tests.reproductions.support.clocks import set_clock_offset, start_cluster_with_clock
from tests.reproductions.support.commands import restore_backup, write_backup
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations, mark_open_bug


@mark_open_bug()
def test_restore_with_fast_clock_keeps_herds_waiting():
    with start_cluster_with_clock() as cluster:
        ranch = create_fenced_ranch(cluster)
        path = write_backup(cluster)
        set_clock_offset(cluster, 0 if IS_CONTROL else 7200)
        time.sleep(3)
        restore_backup(cluster, path)
        set_clock_offset(cluster, 0)
        time.sleep(5)
        is_ready = ranch.exchange_until(lambda: ranch.get_herd()["readiness"] == "ready", 15)
        assert_no_violations([] if is_ready else ["the herd is not ready, although its collars report"])
