"""P8, WARN3: a contained animal stays contained unless the operation warned.

Steps: the herd moves from A to the adjoining B. An animal is last seen in A, where the handover holds it.
Its collar is replaced, and the new one gets only B.
Expected: the replacement warns `animals_outside` or `no_handover`.
Bug: only `keeps_fence` for the old collar. The animal is unfenced; `animal_unfenced` follows afterwards.
CONTROL=1: the animal has walked into B.
"""

from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    for column in (0, 1):
        ranch.save_edit(build_paddock(column))
        ranch.wait_until_ready()
    assert animal.walk_to(get_center(1 if IS_CONTROL else 0)) == "contained"
    ranch.exchange_frames(2)
    ranch.animals = [replacement := Animal()]
    replacement.position = animal.position
    codes = list_warning_codes(
        ranch.call_api(
            "POST",
            f"/collars/{animal.dev_eui}/replace",
            {"dev_eui": replacement.dev_eui, "key": replacement.key.hex()},
        )
    )
    ranch.wait_until_ready()
    if replacement.take_fix() != "contained" and not {
        "animals_outside",
        "no_handover",
        "unfenced_walk",
    } & set(codes):
        yield (
            f"the animal was contained and is now {replacement.take_fix()!r}; "
            f"the replacement's warnings were {codes}"
        )


def test_replacement_unfences_without_warning(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
