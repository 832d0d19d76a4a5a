"""When a node traverses its whole heap."""

from types import SimpleNamespace

import pytest

from cuesta.node.runtime import garbage_collection
from cuesta.node.runtime.garbage_collection import FULL_COLLECTION_IDLE_RATIO, FullCollections

DURATION_S = 0.5


@pytest.mark.parametrize(
    ("elapsed_s", "block_count", "is_collected"),
    [(600, 1200, False), (60, 1300, True), (FULL_COLLECTION_IDLE_RATIO * DURATION_S, 900, True)],
    ids=["a steady heap", "a grown heap", "a long time"],
)
def test_a_full_collection_waits_for_growth_or_a_multiple_of_its_duration(
    monkeypatch, elapsed_s, block_count, is_collected
):
    state = SimpleNamespace(now=0.0, block_count=5000)

    def collect_garbage():
        state.now += DURATION_S
        state.block_count = 1000

    monkeypatch.setattr(garbage_collection, "gc", SimpleNamespace(collect=collect_garbage))
    monkeypatch.setattr(garbage_collection, "time", SimpleNamespace(monotonic=lambda: state.now))
    monkeypatch.setattr(
        garbage_collection, "sys", SimpleNamespace(getallocatedblocks=lambda: state.block_count)
    )
    collections = FullCollections()
    collections.collect_if_due()
    state.now += elapsed_s
    state.block_count = block_count
    collections.collect_if_due()
    assert (state.block_count == 1000) == is_collected
