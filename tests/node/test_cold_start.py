import time
from math import inf

import pytest

from cuesta.node.membership.cold_start import MAX_WAIT_S, ColdStart


def start_node(live_addresses, registered_addresses, collar_count=1_000_000):
    cold_start = ColdStart()
    cold_start.begin(["b", "c"], live_addresses)
    cold_start.finish_loading(registered_addresses, collar_count)
    return cold_start


def test_the_first_node_leaves_starting_peers_their_ranches_until_each_has_been_live():
    cold_start = start_node([], ["b", "c"])
    for live_addresses, expected in [([], {"b", "c"}), (["b"], {"c"}), ([], {"c"})]:
        cold_start.update_awaited(live_addresses)
        assert cold_start.awaited_addresses == expected


def test_a_node_that_has_not_registered_is_not_awaited():
    assert start_node([], ["b"]).awaited_addresses == {"b"}


def test_a_node_that_joins_a_running_cluster_awaits_none():
    assert not start_node(["b"], ["b", "c"]).awaited_addresses


@pytest.mark.parametrize(("collar_count", "elapsed_s"), [(100, 0.1), (10**7, MAX_WAIT_S + 1)])
def test_the_wait_ends(monkeypatch, collar_count, elapsed_s):
    cold_start = start_node([], ["b", "c"], collar_count)
    now = time.monotonic()
    monkeypatch.setattr(time, "monotonic", lambda: now + elapsed_s)
    cold_start.update_awaited([])
    assert not cold_start.awaited_addresses


def test_only_a_cold_start_opens_the_port_before_all_standby_copies_are_loaded():
    assert start_node([], ["b"]).standby_load_time_s < start_node(["b"], ["b"]).standby_load_time_s == inf


def test_only_a_cold_start_loads_more_ranches_at_a_time():
    assert start_node([], ["b"]).load_concurrency > start_node(["b"], ["b"]).load_concurrency
