"""Which requests an overloaded node admits, and which of them use the urgent worker."""

import pytest

from cuesta.node.workers.urgency import UrgentSlots, detect_urgency


@pytest.mark.parametrize(
    ("path", "is_admitted", "uses_urgent_worker"),
    [
        ("release", True, True),
        ("release/undo", True, True),
        ("edits/1/undo", True, False),
        ("changes/1/undo", True, False),
        ("herds/cows/undo", False, False),
    ],
)
async def test_each_request_that_can_save_a_release_is_admitted(path, is_admitted, uses_urgent_worker):
    scope = {"method": "POST", "path": f"/v1/ranches/la-loma/{path}"}
    is_urgent, _ = await detect_urgency(scope, None)
    with UrgentSlots().try_acquire("la-loma", scope) as has_slot:
        assert (is_urgent, is_urgent and has_slot) == (is_admitted, uses_urgent_worker)
