from cuesta.lorawan.events import Reception
from tests.reconciler.harness import STRONG, Ranch


def test_a_burst_is_counted_before_it_ends_and_only_once():
    ranch = Ranch()
    collar = ranch.add_collar()
    counts = ranch.reconciler.link_survey.counts
    other = Reception("b", -110, 5)
    for receptions in ([STRONG, other], [other], [other]):
        ranch.exchange_frames(collar, receptions=receptions)
    assert (counts.lost_count, counts.burst_count, counts.ended_burst_count) == (2, 1, 0)
    ranch.exchange_frames(collar, frame_gap=2)
    assert (counts.lost_count, counts.burst_count, counts.ended_burst_count) == (3, 1, 1)


def test_the_sample_shrinks_once_the_loss_is_known():
    ranch = Ranch()
    heard_counts = []
    collars = [ranch.add_collar() for _ in range(500)]
    for _ in range(7):
        for collar in collars:
            ranch.exchange_frames(collar, after_s=0.6)
        heard_counts.append(ranch.reconciler.link_survey.counts.heard_count)
    assert (heard_counts[1], heard_counts[-1] - heard_counts[-2]) == (500, 32)
