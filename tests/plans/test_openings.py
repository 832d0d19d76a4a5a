import pytest

from cuesta.conformance.script import create_rectangle
from cuesta.domain.openings import has_walkable_opening
from cuesta.protocol.fence import HALF_TURN, Fence


@pytest.mark.parametrize("origin", [(0, 0), (HALF_TURN - 200, 0)])
@pytest.mark.parametrize(
    ("bounds", "expected"),
    [
        pytest.param((200, 0, 400, 200), True, id="shared edge"),
        pytest.param((201, 150, 400, 400), True, id="1 m gap"),
        pytest.param((0, 0, 210, 200), True, id="strip advance"),
        pytest.param((50, 50, 150, 150), True, id="subdivision"),
        pytest.param((205, 0, 400, 200), False, id="5 m gap"),
        pytest.param((200, 190, 400, 400), False, id="11 m opening"),
        pytest.param((200, 200, 400, 400), False, id="shared corner"),
        pytest.param((200, 0, 212, 200), False, id="too shallow to close"),
    ],
)
def test_walkable_opening(origin, bounds, expected):
    previous, following = (Fence((create_rectangle(*item, origin),)) for item in ((0, 0, 200, 200), bounds))
    assert has_walkable_opening(previous, following) is expected
