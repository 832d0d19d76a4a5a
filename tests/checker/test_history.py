import gzip

import pytest
from msgspec.structs import replace

from cuesta.checker.events import HistoryError
from cuesta.checker.history import SegmentWriter, read_history, read_segments, write_history
from cuesta.checker.promises import check_history, check_segments
from tests.support.histories import FENCE, HistoryBuilder


@pytest.fixture
def events():
    history = HistoryBuilder()
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    return history.finish()


def write_segments(directory, *event_lists):
    segments = []
    for index, events in enumerate(event_lists):
        writer = SegmentWriter(directory / f"segment-{index}")
        for event in events:
            writer.write_event(event)
        segments.append(writer.close())
    path = directory / "history.jsonl.gz"
    write_history(path, "test", 1, segments)
    return path


def test_segments_are_read_in_order(tmp_path, events):
    assert list(read_history(write_segments(tmp_path, events[:3], [], events[3:]))) == events


def test_checking_each_segment_gives_the_verdict_of_the_whole_history(tmp_path, events):
    history = HistoryBuilder()
    history.save_edit("A", 1, FENCE)
    unconfirmed = [replace(event, ranch_id="other") for event in history.finish()]
    path = write_segments(tmp_path, events, [], unconfirmed)
    verdict = check_segments(read_segments(path))
    assert verdict.violations
    assert verdict == check_history(read_history(path))


def test_a_ranch_in_two_segments_is_an_error(tmp_path, events):
    with pytest.raises(HistoryError, match="second RanchCreation"):
        check_segments(read_segments(write_segments(tmp_path, events, events)))
    with pytest.raises(HistoryError, match="before its RanchCreation"):
        check_segments(read_segments(write_segments(tmp_path, events, events[-1:])))
    with pytest.raises(HistoryError, match="no events"):
        check_segments(read_segments(write_segments(tmp_path)))


def test_every_truncation_is_an_error(tmp_path, events):
    path = write_segments(tmp_path, events)
    content = path.read_bytes()
    for length in range(len(content)):
        path.write_bytes(content[:length])
        with pytest.raises(HistoryError):
            list(read_history(path))


@pytest.mark.parametrize(
    ("modify_lines", "message"),
    [
        (lambda lines: lines[1:], "not a Header"),
        (lambda lines: lines[:3] + lines[4:], "Footer counts"),
        (lambda lines: lines + lines[1:2], "continues after"),
        (lambda lines: [lines[0], b"{\n", *lines[2:]], "line 2"),
        (lambda lines: [lines[0], b'{"type": "Unknown"}\n', *lines[2:]], "line 2"),
    ],
)
def test_malformed_history_is_an_error(tmp_path, events, modify_lines, message):
    path = write_segments(tmp_path, events)
    lines = gzip.decompress(path.read_bytes()).splitlines(keepends=True)
    path.write_bytes(gzip.compress(b"".join(modify_lines(lines))))
    with pytest.raises(HistoryError, match=message):
        list(read_history(path))
