"""The API's wait until a ranch's owner has loaded an edit."""

from unittest.mock import AsyncMock, Mock

import pytest

from cuesta.node.ranches.owner_view import OwnerView


@pytest.mark.parametrize(("is_overloaded", "expected_call_count"), [(False, 1), (True, 0)])
async def test_saved_edit_waits_for_the_owner_except_in_an_overload(is_overloaded, expected_call_count):
    peers = AsyncMock()
    view = OwnerView(Mock(), Mock(), peers, Mock(), Mock(is_overloaded=is_overloaded), Mock())
    await view.wait_for_version("north", 1)
    assert peers.call.await_count == expected_call_count
