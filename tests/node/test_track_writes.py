"""When a node writes its positions."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cuesta.node.commits import track_writes
from cuesta.node.commits.position_buffer import PositionBuffer
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.tracks.blocks import ENTRY_BYTES

ENTRY = bytes(ENTRY_BYTES)


async def test_a_failed_write_is_repeated_at_the_next_check(monkeypatch):
    clock = SimpleNamespace(monotonic=Mock(return_value=0))
    append_positions = AsyncMock(side_effect=[StoreUnavailableError("the database is unavailable"), None])
    monkeypatch.setattr(track_writes, "time", clock)
    monkeypatch.setattr(track_writes, "append_positions", append_positions)
    buffer = PositionBuffer()
    writes = track_writes.TrackWrites(Mock(), Mock(unwritten_positions=buffer), Mock(get_time=lambda _: 0))

    buffer.add_entries("north", ENTRY)
    clock.monotonic.return_value += track_writes.WRITE_INTERVAL_S
    with pytest.raises(StoreUnavailableError):
        await writes.write_due_positions()
    clock.monotonic.return_value += track_writes.CHECK_INTERVAL_S
    await writes.write_due_positions()
    assert [call.args[1] for call in append_positions.await_args_list] == [{"north": (0, ENTRY)}] * 2

    buffer.add_entries("north", ENTRY)
    clock.monotonic.return_value += track_writes.CHECK_INTERVAL_S
    await writes.write_due_positions()
    assert append_positions.await_count == 2
