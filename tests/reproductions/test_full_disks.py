"""CL4, PLAN14: one full disk stops no write, and three lose none.

Promise: "any one of which may fail" (docs/operator/deployment.md#failures).

Steps: give each machine a small file system. Save edits and exchange frames continuously, and fill the disks.
Expected: edits and an emergency release are saved while one disk is full. Once the disks have space, the
cluster regains its redundancy, with every saved edit.
Bug: a primary that could still write WAL was never replaced, and every edit got 503.
CONTROL=1 fills no disk.
"""

import contextlib
import itertools
import threading
import time
import uuid

import pytest

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.replicated_store import has_full_redundancy, read_store_metric, save_release
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.small_disks import (
    MACHINE_INDEXES,
    allocate_wal_segments,
    fill_disks,
    find_primary_index,
    start_on_small_disks,
    use_up_bytes,
    use_up_inodes,
)
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

TIMEOUT_S = 120
EDIT_COUNT = 40  # Fewer can fit in the pages that the tables already have.


class EditLoad:
    def __init__(self, cluster):
        self.ranch = Ranch(cluster, (2,) * 20)
        self.saved_edits = []
        self._has_ended = threading.Event()
        self._threads = [threading.Thread(target=run) for run in (self._save_edits, self._exchange_frames)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._has_ended.set()
        for thread in self._threads:
            thread.join()

    def wait_for_edits(self):
        expected_count = len(self.saved_edits) + EDIT_COUNT
        return wait_until(lambda: len(self.saved_edits) >= expected_count, TIMEOUT_S)

    def find_violations_after_recovery(self):
        cluster = self.ranch.cluster
        if not self.wait_for_edits():
            yield "edits are refused although every disk has space"
        elif not wait_until(lambda: has_full_redundancy(cluster), TIMEOUT_S, 1):
            yield "the store does not regain its redundancy"

    def find_lost_edits(self):
        for edit in list(self.saved_edits):
            if self.ranch.call_api("GET", f"/edits/{edit['id']}")["version"] != edit["version"]:
                yield f"edit {edit['id']} has changed its version"

    def _save_edits(self):
        for width in itertools.cycle(range(300, 400)):
            if self._has_ended.wait(0.1):
                return
            body = {"herd_id": "cows", "geometry": build_rectangle(0, 0, width, 300)}
            headers = {"Idempotency-Key": uuid.uuid4().hex}
            status, edit, _ = self.ranch.send_request("POST", "/edits", body, headers)
            if status == 201:
                self.saved_edits.append(edit)

    def _exchange_frames(self):
        while not self._has_ended.is_set():
            self.ranch.exchange_frames(1)


@contextlib.contextmanager
def start_under_load(has_allocated_wal):
    with start_on_small_disks() as cluster, EditLoad(cluster) as load:
        if has_allocated_wal:
            allocate_wal_segments(cluster)
        yield cluster, load


def fill_one_disk(cluster, load, index, use_up=use_up_bytes):
    def is_withdrawn():
        is_reported = read_store_metric(cluster, "disk_free_ratio") < 0.1
        return is_reported and read_store_metric(cluster, "streaming_standbys") == 1

    released_ranch = Ranch(cluster, (2,) * 200)
    released_ranch.save_edit(build_paddock(0))
    with fill_disks(cluster, [] if IS_CONTROL else [index], use_up):
        if not IS_CONTROL and not wait_until(is_withdrawn, TIMEOUT_S):
            yield f"machine {index} stays in service with a full disk, or no metric shows that disk"
        if not load.wait_for_edits() or not save_release(released_ranch, TIMEOUT_S):
            yield f"writes are refused while the disk of machine {index} is full"
    yield from load.find_violations_after_recovery()


@pytest.mark.parametrize("has_allocated_wal", [True, False])
def test_each_disk_is_full_in_turn(has_allocated_wal):
    with start_under_load(has_allocated_wal) as (cluster, load):
        first_index = find_primary_index(cluster)
        for offset in MACHINE_INDEXES:  # One of the later machines has become the primary.
            assert_no_violations(fill_one_disk(cluster, load, (first_index + offset) % 3))
        assert_no_violations(load.find_lost_edits())


def test_primary_has_no_free_inode():
    with start_under_load(has_allocated_wal=True) as (cluster, load):
        assert_no_violations(fill_one_disk(cluster, load, find_primary_index(cluster), use_up_inodes))
        assert_no_violations(load.find_lost_edits())


@pytest.mark.parametrize("has_allocated_wal", [True, False])
def test_all_disks_are_full(has_allocated_wal):
    with start_under_load(has_allocated_wal) as (cluster, load):
        assert load.wait_for_edits()
        with fill_disks(cluster, [] if IS_CONTROL else MACHINE_INDEXES):
            time.sleep(25)  # A leader's lease can expire within this time.
        assert_no_violations(load.find_violations_after_recovery())
        assert_no_violations(load.find_lost_edits())
