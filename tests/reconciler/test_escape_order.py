"""Escapes and returns under seeded random faults of the network, the collar and the backend."""

from itertools import combinations, pairwise

import pytest

from tests.reconciler.counted_escape_world import COUNTED_FAULTS, CountedEscapeWorld
from tests.reconciler.escape_world import FAULTS, EscapeWorld

SEED_COUNT = 25
RARE_SEEDS = (
    250,
    515,
    736,
    1585,
    1594,
    2004,
    2924,
    3060,
    3080,
    3133,
    4123,
    4707,
    100085,
    101389,
    102235,
    102400,
    102820,
    509214,
    510238,
    515558,
    600504,
    802018,
    7001481,
)
DECIDABLE_FAULTS = ("loss", "delay", "duplicate", "rejoin")


def run_worlds(faults, seeds=range(SEED_COUNT), world_type=EscapeWorld):
    for seed in seeds:
        world = world_type(seed, faults)
        world.run_reports(40)
        world.end_faults()
        yield seed, world


def list_errors(world):
    """Return the name and the escapes of each difference between the stored escapes and the truth."""
    reports = world.list_accepted_reports()
    escapes = {each: world.find_escape(each) for each in reports if each.is_escaped}
    returns = {
        report: next((each for each in reports if each > report and not each.is_escaped), None)
        for report in escapes
    }
    errors = [
        ("merged", [escapes[first]])
        for first, second in combinations(escapes, 2)
        if escapes[first] is escapes[second] and returns[first] != returns[second]
    ]
    errors += (
        ("divided", [escapes[first], escapes[second]])
        for first, second in pairwise(escapes)
        if escapes[first] is not escapes[second] and first.run_number == second.run_number
    )
    errors += (
        ("wrong end", [escape])
        for report, escape in escapes.items()
        if (escape.end and world.sent_reports[escape.end.position]) != returns[report]
    )
    return errors


def test_escapes_are_exact_if_their_order_is_decidable():
    for seed, world in run_worlds(DECIDABLE_FAULTS):
        assert (list_errors(world), world.hidden_escapes) == ([], []), seed


@pytest.mark.parametrize("fault", [each for each in FAULTS if each not in DECIDABLE_FAULTS])
def test_a_fault_neither_merges_nor_hides_escapes_and_a_further_one_is_uncertain(fault):
    for seed, world in run_worlds(("loss", "delay", "duplicate", fault)):
        assert (world.hidden_escapes, world.store.is_escaped) == ([], world.is_escaped), seed
        for name, escapes in list_errors(world):
            assert name != "merged", seed
            assert any(each.is_uncertain for each in escapes), seed


@pytest.mark.parametrize("seeds", [(*range(SEED_COUNT), *RARE_SEEDS), [403347], [307976], [309946]])
def test_all_faults_together_hide_no_escape_and_every_error_is_uncertain(seeds):
    for seed, world in run_worlds(FAULTS, seeds):
        assert all(world.find_escape(each) for each in world.list_accepted_reports() if each.is_escaped)
        assert (world.hidden_escapes, world.store.is_escaped) == ([], world.is_escaped), seed
        for _, escapes in list_errors(world):
            assert any(each.is_uncertain for each in escapes), seed


@pytest.mark.parametrize("seed", [8, 9, 11, 23, 28])
def test_counter_resets_divide_no_escape(seed):
    [(_, world)] = run_worlds(("loss", "delay", "duplicate", "reset"), [seed])
    assert "divided" not in dict(list_errors(world))


@pytest.mark.parametrize("seed", [600109, 600153, 600231, 600504, 600555, 600757])
def test_a_replay_of_a_lost_escape_takes_no_event_from_the_next_one(seed):
    [(_, world)] = run_worlds(FAULTS, [seed])
    assert world.list_unannounced_escapes() == []


JOINS_OTHER_ESCAPE = pytest.mark.xfail(
    strict=True, reason="A replay of a report that a restore has lost can join another escape."
)


@pytest.mark.parametrize("seed", [7, *(pytest.param(each, marks=JOINS_OTHER_ESCAPE) for each in (12, 34))])
def test_all_faults_together_merge_no_escapes(seed):
    [(_, world)] = run_worlds(FAULTS, [seed])
    assert "merged" not in dict(list_errors(world))


@pytest.mark.parametrize("seed", [716388, 901189, 1051914, 1140718, 1159839, 1195285])
def test_a_replay_of_an_uplink_that_a_crash_erased_before_a_counter_reset_hides_no_escape(seed):
    [(_, world)] = run_worlds(FAULTS, [seed])
    assert world.hidden_escapes == []


@pytest.mark.xfail(strict=True, reason="A lower counter with an earlier timestamp looks like a delay.")
@pytest.mark.parametrize("seed", [2004374, 2070971])
def test_a_counter_reset_during_a_backward_clock_step_hides_no_escape(seed):
    [(_, world)] = run_worlds(FAULTS, [seed])
    assert world.hidden_escapes == []


@pytest.mark.xfail(strict=True, reason="A delayed report at a rejoin gets an estimated time.")
def test_delays_and_losses_at_a_rejoin_divide_no_escape():
    [(_, world)] = run_worlds(DECIDABLE_FAULTS, [931])
    assert list_errors(world) == []


@pytest.mark.parametrize("seed", [711241, 713126, 719299])
def test_all_faults_together_state_no_wrong_end_as_certain(seed):
    [(_, world)] = run_worlds(FAULTS, [seed])
    assert all(any(each.is_uncertain for each in escapes) for _, escapes in list_errors(world))


@pytest.mark.parametrize("seeds", [range(100), [598, 711, 1666, 2875, 4839, 200730, 203906, 304036]])
def test_protocol_3_has_exactly_one_event_for_each_escape_under_all_faults(seeds):
    for seed, world in run_worlds(COUNTED_FAULTS, seeds, CountedEscapeWorld):
        assert world.list_errors() == set(), seed


def test_protocol_3_escapes_are_certain_without_lost_reports_and_wrong_clocks():
    faults = "duplicate", "restamp", "rejoin", "reset", "takeover", "crash"
    for seed, world in run_worlds(faults, world_type=CountedEscapeWorld):
        assert {escape.is_uncertain for escape in world.store.escapes.values()} == {False}, seed
