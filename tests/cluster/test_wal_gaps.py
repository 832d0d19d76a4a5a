"""A standby is copied again if it lacks a segment that its primary has deleted too."""

import shutil

import pytest

from cuesta.deploy.probes import query_value
from cuesta.deploy.recovery.wal_position import SEGMENT_BYTES, has_wal_gap


@pytest.mark.parametrize(
    ("segments", "oldest_offset", "expected"),
    [
        ([(1, 0), (1, 1), (12, 2), (12, 3)], 2, True),
        ([(1, 0), (12, 1), (12, 2)], 2, False),
        ([(1, 0), (1, 1)], 1, False),
    ],
    ids=["rewound from a recent copy", "complete", "the primary has the fork"],
)
async def test_gap_counts_between_the_checkpoint_and_the_primary(
    postgres, tmp_path, segments, oldest_offset, expected
):
    """`segments` are timelines with offsets from the checkpoint's segment. Timeline 12 starts at offset 1."""
    node = postgres.nodes[0]
    for name in ("global", "pg_wal"):
        (tmp_path / name).mkdir()
    query = "SELECT redo_lsn FROM pg_control_checkpoint()"
    redo_lsn = None
    while redo_lsn != (
        redo_lsn := await query_value(node.superuser_url, query)
    ):  # A checkpoint can intervene.
        shutil.copy(node.directory / "data/global/pg_control", tmp_path / "global")
    first_number = redo_lsn // SEGMENT_BYTES
    high, low = divmod((first_number + 1) * SEGMENT_BYTES + 40, 2**32)
    (tmp_path / "pg_wal/0000000C.history").write_text(f"1\t{high:X}/{low:X}\tno recovery target specified\n")
    for timeline, offset in segments:
        high, low = divmod(first_number + offset, 256)
        (tmp_path / f"pg_wal/{timeline:08X}{high:08X}{low:08X}").touch()
    assert has_wal_gap(tmp_path, (first_number + oldest_offset) * SEGMENT_BYTES) == expected
