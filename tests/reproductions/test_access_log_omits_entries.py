"""SEC6: changes of access and key exports are logged, and an owner reads the log of the ranch.

Case 1: a device has a token that ranch B's owner created, and accepts an invitation to ranch A. It gets a
second token for B, with a new secret. Expected: an entry in B's log, or no new token. Bug: a new active
token and no entry. Case 2: a collar is transferred from A to B, and B changes its key. The administrator
exports the keys of A.
Expected: the export lacks B's new key, or B's log has `keys_exported`. Bug: B's new key, and no entry in
B's log.
CONTROL=1: the device accepts without its current token, and the collar is not transferred.
"""

import os

from tests.reproductions.support.people import accept_invitation, create_invitation
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch_a, ranch_b = Ranch(cluster), Ranch(cluster)

    def count_items(path):
        return len(ranch_b.call_api("GET", path)["items"])

    token = ranch_b.call_api("POST", "/tokens", {"name": "Eva"})["token"]
    token_count, entry_count = count_items("/tokens"), count_items("/access-log")
    accept_invitation(cluster, create_invitation(ranch_a, "Eva"), "phone", None if IS_CONTROL else token)
    if count_items("/tokens") > token_count and count_items("/access-log") == entry_count:
        yield "ranch B has a new token, and its access log has no new entry"

    dev_eui, new_key = (ranch_b if IS_CONTROL else ranch_a).animals[0].dev_eui, os.urandom(16).hex()
    if not IS_CONTROL:
        ranch_a.call_api(
            "POST", f"/collars/{dev_eui}/transfer", {"ranch_id": ranch_b.ranch_id, "herd_id": "cows"}
        )
    ranch_b.call_api("PATCH", f"/collars/{dev_eui}", {"key": new_key, "confirm_key_change": True})
    is_exported = new_key in str(ranch_a.call_api("GET", "/collar-keys")).lower()
    actions = [entry["action"] for entry in ranch_b.call_api("GET", "/access-log")["items"]]
    if is_exported and "keys_exported" not in actions:
        yield (
            "the key export of ranch A has the key that ranch B set after the transfer, "
            "and B's log has no keys_exported"
        )


def test_access_log_omits_entries(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
