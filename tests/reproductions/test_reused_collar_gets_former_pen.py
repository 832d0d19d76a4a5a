"""P6, PLAN15: a retired collar's individual moves are dropped, and it later "joins a herd like any other
collar".

Steps: animal X is penned. During an emergency release X dies, and its collar is retired and registered
for animal Y. The farmer undoes the release.
Expected: Y gets its herd's fence.
Bug: Y gets X's pen.
CONTROL=1: Y gets a new collar.
"""

from tests.reproductions.support.ranch_actions import register_animal
from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    animal = register_animal(ranch, "cows", "X")
    ranch.save_edit(build_paddock(0))
    ranch.call_api(
        "POST",
        "/edits",
        {"dev_euis": ["X"], "geometry": build_rectangle(20, 20, 100, 100), "paddock_name": "Sick pen"},
    )
    ranch.wait_until_ready()
    ranch.call_api("POST", "/release", {})
    assert ranch.exchange_until(lambda: ranch.get_herd()["readiness"] == "no_fence")
    ranch.call_api("DELETE", "/collars/X")
    ranch.animals[1] = animal = Animal() if IS_CONTROL else animal
    ranch.call_api(
        "POST",
        "/collars",
        {
            "collars": [
                {"dev_eui": animal.dev_eui, "herd_id": "cows", "animal_id": "Y", "key": animal.key.hex()}
            ]
        },
    )
    ranch.call_api("POST", "/release/undo")
    ranch.wait_until_ready()
    if not animal.is_enforcing(build_paddock(0)):
        yield (
            "Y was never penned; got "
            f"{select_fields(ranch.get_collar(animal), 'animal_id is_penned')}, and its collar "
            f"enforces {ranch.call_api('GET', '/collars/Y/plan')['current']['edit']['paddock_name']!r}"
        )


def test_reused_collar_gets_former_pen(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
