"""Steps the wall clock of every process of a cluster, with libfaketime."""

import contextlib
from pathlib import Path

import pytest

from tests.reproductions.support.clusters import create_cluster


def set_clock_offset(cluster, offset_s):
    (cluster.directory / "next-offset").write_text(f"{offset_s:+d}\n")
    (cluster.directory / "next-offset").replace(cluster.directory / "clock-offset")


@contextlib.contextmanager
def start_cluster_with_clock(**options):
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library_path is None:
        pytest.skip("needs libfaketime")
    with create_cluster(**options) as cluster:
        set_clock_offset(cluster, 0)
        cluster.variables |= {
            "LD_PRELOAD": str(library_path),
            "FAKETIME_TIMESTAMP_FILE": str(cluster.directory / "clock-offset"),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_DISABLE_SHM": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        cluster.start_cluster()
        yield cluster
