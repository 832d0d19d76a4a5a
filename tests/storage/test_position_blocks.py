"""The encoding of positions, and their buffer in a node."""

from hypothesis import given
from hypothesis import strategies as st

from cuesta.node.commits import position_buffer
from cuesta.node.commits.position_buffer import PositionBuffer
from cuesta.protocol.fence import HALF_TURN, MAX_LATITUDE
from cuesta.storage.tracks import blocks
from cuesta.storage.tracks.blocks import HOUR_S, build_blocks, decode_block, encode_entries

DEV_EUIS = st.sampled_from([0, 1, 2**63 - 1, 2**63, 2**64 - 1]) | st.integers(0, 2**64 - 1)
TIMES = st.integers(1, 2 * HOUR_S) | st.integers(1, 2**40)
POINTS = st.tuples(st.integers(-HALF_TURN, HALF_TURN), st.integers(-MAX_LATITUDE, MAX_LATITUDE))


def encode_positions(positions):
    return encode_entries(
        (f"{dev_eui:016X}", time + 0.5, point) for (dev_eui, time), point in positions.items()
    )


@given(st.dictionaries(st.tuples(DEV_EUIS, TIMES), POINTS, min_size=1))
def test_blocks_keep_each_position_once_and_name_their_range(positions):
    decoded = []
    for block in build_blocks(2 * encode_positions(positions)):
        for dev_eui, time, *point in decode_block(block.data).tolist():
            assert block.first_dev_eui <= f"{dev_eui:016X}" <= block.last_dev_eui
            assert time // HOUR_S == block.hour
            decoded.append(((dev_eui, time), tuple(point)))
    assert sorted(decoded) == sorted(positions.items())


def test_a_large_hour_is_split(monkeypatch):
    monkeypatch.setattr(blocks, "MAX_BLOCK_POSITION_COUNT", 4)
    entries = encode_positions({(index // 3, 1 + index): (0, 0) for index in range(10)})
    assert [len(decode_block(block.data)) for block in build_blocks(entries)] == [4, 4, 2]


def test_the_buffer_bounds_its_batches_and_its_size(monkeypatch):
    monkeypatch.setattr(position_buffer, "_MAX_BATCH_BYTES", 4)
    monkeypatch.setattr(position_buffer, "MAX_BYTE_COUNT", 9)
    buffer = PositionBuffer()
    for ranch_id, entries in ("north", b"ab"), ("south", b"cdefghi"), ("north", b"lost"):
        buffer.add_entries(ranch_id, entries)
    assert list(buffer.take_batches()) == [
        {"north": b"ab", "south": b"cd"},
        {"south": b"efgh"},
        {"south": b"i"},
    ]
    buffer.add_entries("north", b"j")
    assert list(buffer.take_batches()) == [{"north": b"j"}]
