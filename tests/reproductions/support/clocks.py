"""Steps the wall clock of every process of a cluster, with libfaketime."""

import contextlib
from pathlib import Path

import pytest

from tests.reproductions.support.clusters import create_cluster


def set_clock_offset(cluster, offset_s):
    (cluster.directory / "next-offset").write_text(f"{offset_s:+d}\n")
    (cluster.directory / "next-offset").replace(cluster.directory / "clock-offset")


def build_clock_variables(offset_path):
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library_path is None:
        pytest.skip("needs libfaketime")
    return {
        "LD_PRELOAD": str(library_path),
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


@contextlib.contextmanager
def start_cluster_with_clock(**options):
    with create_cluster(**options) as cluster:
        set_clock_offset(cluster, 0)
        cluster.variables |= build_clock_variables(cluster.directory / "clock-offset")
        cluster.start_cluster()
        yield cluster
