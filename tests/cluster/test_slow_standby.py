"""When a lagging standby is excluded from commits, and when it returns."""

import itertools

from cuesta.deploy.recovery.slow_standby import ExclusionPolicy, Positions

MIB = 2**20


def list_counts(trailing_lags_s, leading_lag_s=0):
    """Return the count of synchronous standbys in each second, at 50 MiB of WAL a second."""
    policy, counts = ExclusionPolicy(), [2]
    for time_s, lag_s in enumerate(trailing_lags_s, start=1000):
        lsns = (round((time_s - delay_s) * 50 * MIB) for delay_s in (0, leading_lag_s, lag_s))
        counts.append(policy.select_count(Positions("fast", 2, *lsns), ["fast", "slow"][: counts[-1]]))
    return counts[1:]


def test_standby_that_is_megabytes_behind_for_moments_is_kept():
    assert set(list_counts([0, 0.2, 0, 1, 0.5, 1.9, 0] * 10)) == {2}


def test_standby_that_stalls_is_excluded_until_it_has_kept_up():
    assert list_counts([0, 1, 2, 3, 4, *[0] * 6]) == [2, 2, 2, *[1] * 6, 2, 2]


def test_standby_that_falls_behind_at_each_archived_segment_stays_excluded():
    counts = list_counts([1, 2, 3, 4, 5, *[0] * 25] * 20)
    assert [count for count, _ in itertools.groupby(counts)] == [2, 1] * 4
    assert set(counts[100:]) == {1}


def test_no_standby_is_excluded_if_both_are_late():
    assert set(list_counts([8] * 10, leading_lag_s=4)) == {2}
