"""SEC5: a key that another active collar of the ranch has is refused.

Steps: retire a collar, register a second one with its key, and register the first again, with the same
key.
Expected: 4xx for one of the registrations.
Bug: both collars are active with one key.
Control: the second collar has its own key.
"""

from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, other = Ranch(cluster), Animal()
    [animal] = ranch.animals
    ranch.call_api("DELETE", f"/collars/{animal.dev_eui}")
    keys = {other.dev_eui: other.key if IS_CONTROL else animal.key, animal.dev_eui: animal.key}
    statuses = [
        ranch.send_request(
            "POST", "/collars", {"collars": [{"dev_eui": dev_eui, "herd_id": "cows", "key": key.hex()}]}
        )[0]
        for dev_eui, key in keys.items()
    ]
    if max(statuses) < 300 and len(set(keys.values())) == 1:
        yield f"{statuses=}; retired_at={[ranch.get_collar(each)['retired_at'] for each in (animal, other)]}"


def test_reactivated_collar_shares_key(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
