import pytest

from cuesta.checker.events import Frame, GatewayLog
from cuesta.checker.promises import find_violations
from tests.support.histories import HistoryBuilder


def list_frames(count, interval_s=3.0, frequency_hz=868_100_000, spreading_factor=12, is_from_backend=True):
    return [
        Frame(index * interval_s, frequency_hz, spreading_factor, 125_000, 64, is_from_backend)
        for index in range(count)
    ]


def count_violations(frames):
    history = HistoryBuilder()
    history.add(GatewayLog, "gateway", frames)
    return sum(violation.promise == "P7" for violation in find_violations(history.finish()))


@pytest.mark.parametrize(
    ("frequency_hz", "spreading_factor", "legal_count"),
    [(868_100_000, 12, 12), (867_100_000, 9, 97), (869_525_000, 12, 128), (869_525_000, 9, 973)],
)
def test_first_frame_beyond_the_hourly_allowance_is_a_violation(frequency_hz, spreading_factor, legal_count):
    frames = list_frames(legal_count + 1, frequency_hz=frequency_hz, spreading_factor=spreading_factor)
    assert (count_violations(frames[:-1]), count_violations(frames)) == (0, 1)


def test_hour_slides():
    assert (count_violations(list_frames(40, 301)), count_violations(list_frames(40, 299))) == (0, 28)


def test_sub_bands_are_separate_and_us915_has_no_limit():
    frames = [*list_frames(12), *list_frames(12, frequency_hz=867_900_000)]
    assert count_violations([*frames, *list_frames(500, frequency_hz=923_300_000)]) == 0


def test_other_frames_use_the_allowance_but_are_no_violation():
    other_frames = list_frames(20, is_from_backend=False)
    assert count_violations(other_frames) == 0
    assert count_violations([*other_frames, list_frames(21)[-1]]) == 1
