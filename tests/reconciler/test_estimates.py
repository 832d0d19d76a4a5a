from dataclasses import replace
from unittest.mock import patch

import pytest
from msgspec import structs

from cuesta.reconciler.estimates import estimator
from tests.reconciler.harness import START, STRONG, Ranch
from tests.reconciler.test_scheduler import NEW, OLD


def create_herd(ranch, **options):
    collars = [ranch.add_collar() for _ in range(60)]
    for collar in collars:
        ranch.exchange_frames(collar, after_s=1, **options)
    return collars


def assign_herd(ranch, collars, assignment):
    for collar in collars:
        ranch.update_record(collar, assignments=(assignment,))
    return ranch.reconciler.estimator.estimate_version(assignment.version, ranch.now)


def test_a_neighbours_earlier_edit_delays_an_estimate():
    first = Ranch()
    second = Ranch(first.gateways)
    alone = assign_herd(first, create_herd(first), OLD)
    assert alone.p90_s == pytest.approx(1200, rel=0.25)
    assert assign_herd(second, create_herd(second), NEW).p90_s > 1.5 * alone.p90_s


def test_a_proposal_gets_the_estimate_of_the_saved_edit_and_replaces_the_herds_pending_one():
    ranch = Ranch()
    collars = create_herd(ranch)
    assign_herd(ranch, collars, OLD)
    proposed = ranch.reconciler.estimate_proposal(NEW, [collar.dev_eui for collar in collars[:20]], 60)
    assert proposed == pytest.approx(assign_herd(ranch, collars, NEW))


@pytest.mark.parametrize(
    ("lead_s", "silence_s", "is_at_risk"),
    [(600, 0, True), (30_000, 0, False), (30_000, 1900, True), (30_000, 7200, True), (200_000, 7200, False)],
)
def test_a_move_is_at_risk_if_time_is_short_or_a_collar_is_silent(lead_s, silence_s, is_at_risk):
    ranch = Ranch()
    assign_herd(ranch, create_herd(ranch), replace(OLD, activate_at=int(START + lead_s)))
    assert (
        ranch.reconciler.estimator.list_versions_at_risk(ranch.now + silence_s) == [OLD.version] * is_at_risk
    )


def test_a_proposal_for_a_herd_whose_collars_are_all_penned_has_no_estimate():
    ranch = Ranch()
    assert ranch.reconciler.estimate_proposal(NEW, [ranch.add_collar().dev_eui], 0) is None


def test_a_gateway_with_two_antennas_counts_once():
    single, dual = Ranch(), Ranch()
    collars = create_herd(dual, receptions=[structs.replace(STRONG, rssi_dbm=-95.0), STRONG])
    assert assign_herd(dual, collars, OLD) == assign_herd(single, create_herd(single), OLD)


@pytest.mark.parametrize(("spreading_factor", "min_ratio", "max_ratio"), [(7, 1, 1.25), (11, 1.7, 2.2)])
def test_a_later_edit_delays_an_estimate_where_uplinks_collide(spreading_factor, min_ratio, max_ratio):
    ranch = Ranch()
    first, second = (create_herd(ranch, spreading_factor=spreading_factor) for _ in range(2))
    alone = assign_herd(ranch, first, OLD)
    assign_herd(ranch, second, NEW)
    overtaken = ranch.reconciler.estimator.estimate_version(OLD.version, ranch.now)
    assert min_ratio < overtaken.p90_s / alone.p90_s < max_ratio


def test_edits_in_quick_succession_predict_further_ones():
    estimates = []
    for first_age_s in (10, 3000):
        ranch = Ranch()
        first, second, *_ = [create_herd(ranch, spreading_factor=10) for _ in range(4)]
        assign_herd(ranch, first, replace(OLD, assigned_at=ranch.now - first_age_s))
        estimates.append(assign_herd(ranch, second, replace(NEW, assigned_at=ranch.now)))
    assert estimates[0].p90_s > 1.5 * estimates[1].p90_s


def test_a_herd_that_exhausts_the_hourly_allowance_waits_for_the_next_hours():
    ranch = Ranch(max_downlinks_per_minute=0, rx2_spreading_factor=12, rx_window=2)
    collars = [collar for _ in range(3) for collar in create_herd(ranch)]
    # There are 360 fragments, and the allowance is 150 an hour.
    assert 7200 * 0.9 < assign_herd(ranch, collars, NEW).p90_s < 9000


def test_an_estimate_counts_the_fragments_of_large_downlinks():
    small, large = (
        assign_herd(ranch, create_herd(ranch), NEW) for ranch in (Ranch(), Ranch(large_fragments=True))
    )
    assert large.p90_s < 0.65 * small.p90_s


def test_the_hourly_allowance_adds_no_time_where_the_limit_per_minute_is_tighter():
    ranch = Ranch(rx2_spreading_factor=12)
    collars = [collar for _ in range(5) for collar in create_herd(ranch)]
    assert assign_herd(ranch, collars, NEW).p90_s == pytest.approx(6000, rel=0.1)  # There are 600 fragments.


def test_the_work_for_many_pending_versions_is_bounded():
    ranch = Ranch()
    versions = range(1, 2001)
    for version in versions:
        ranch.add_collar(replace(OLD, version=version, urgent=version == 1000))
    with patch.object(estimator, "summarize_deliveries", wraps=estimator.summarize_deliveries) as summarize:
        estimates = {each: ranch.reconciler.estimator.estimate_version(each, ranch.now) for each in versions}
    assert summarize.call_count < 100
    assert estimates[1000].last_s < estimates[999].last_s < estimates[2000].last_s
