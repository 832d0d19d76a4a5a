"""SEC5: one key for several collars of a request or file is refused (docs/reference/people.md#collar-keys).

Steps: a farmer sends the ranch's collar list again with one more row, whose key is a copy of the row
above it. Once as a registration, and once as a CSV import.

Expected: 422 `duplicate_key`, or an import row that is `unusable` or has a note.
Bug: 201, and an import row `new` without a note. Two collars have one key, and a new collar with another
real key never accepts a fence. The check skips each row whose key is already stored.
CONTROL=1: both rows are new collars, which is refused.
"""

import json
import urllib.request

from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.responses import OPENER
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    token = ranch.call_api("POST", "/tokens", {"name": "Eva", "role": "farmer"})["token"]
    first = Animal() if IS_CONTROL else ranch.animals[0]
    dev_euis = [first.dev_eui, Animal().dev_eui]

    table = "dev_eui,herd,key\n" + "".join(f"{dev_eui},cows,{first.key.hex()}\n" for dev_eui in dev_euis)
    request = urllib.request.Request(
        f"{cluster.url}/v1/ranches/{ranch.ranch_id}/imports/collars?dry_run=true",
        table.encode(),
        {"Authorization": f"Bearer {token}"},
    )
    try:
        preview = json.load(OPENER.open(request, timeout=30))
        if not (preview["file_notes"] or any(row["notes"] for row in preview["rows"])):
            yield (
                "the import's preview has no note; row statuses: "
                f"{[row['status'] for row in preview['rows']]}"
            )
    except urllib.error.HTTPError as error:
        assert error.code == 422, f"import: status {error.code}"

    collars = [{"dev_eui": dev_eui, "herd_id": "cows", "key": first.key.hex()} for dev_eui in dev_euis]
    status, response, _ = ranch.send_request("POST", "/collars", {"collars": collars}, token=token)
    assert 200 <= status < 500, f"registration: status {status}: {response}"
    if status < 300 and not response["warnings"]:
        yield f"the registration of two collars with one key got {status}, without a warning"


def test_copied_collar_key_accepted(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
