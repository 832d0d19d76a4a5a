"""NET8, P7: `check` accepts a region file with `rx1_dr_offset`, which the nodes assume to be 0 and have no
setting for.

Steps: the region has `rx1_dr_offset = 2`, so an uplink at SF10 is answered at SF12. The operator runs
`network-server check` with that region file. The farmer then saves a fence for 12 collars at SF10 on one
gateway.
Expected: `check` exits 1, or the gateway stays within 36 s.
Bug: exit status 0. Each fragment is admitted with a quarter of its airtime, and the gateway exceeds the
allowance.
CONTROL=1: `rx1_dr_offset = 0`.
"""

import os
import subprocess
import uuid

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import EXECUTABLE, start_cluster
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, is_control=IS_CONTROL):
    offset = cluster.mock.rx1_data_rate_offset = 0 if is_control else 2
    region_path = cluster.directory / "region_eu868.toml"
    region_path.write_text(
        '[[regions]]\nid = "eu868"\n[regions.network]\nrx_window = 0\nrx1_delay = 1\nrx1_dr_offset = '
        f"{offset}\nrx2_dr = 3\n"
    )
    variables = {
        "CUESTA_GROUP_DELIVERY": "false",
        "CUESTA_NETWORK_SERVER": "chirpstack",
        "CUESTA_NETWORK_SERVER_URL": cluster.mock.url,
        "CUESTA_NETWORK_SERVER_KEY": "mock",
    }
    result = subprocess.run(
        [EXECUTABLE, "network-server", "check", str(uuid.uuid4()), "--region-file", region_path],
        env=os.environ | variables,
        capture_output=True,
        text=True,
    )
    assert "RX2 data rate" in result.stdout, result.stderr
    print(f"check exited with status {result.returncode}")
    if result.returncode:
        return []
    site = Site(cluster, 12, spreading_factor=10)
    site.send_round(spacing_s=0.5, min_duration_s=18)
    site.run_rollout(build_polygon(), max_round_count=2)
    return site.find_violations()


def test_chirpstack_rx1_data_rate_offset():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
