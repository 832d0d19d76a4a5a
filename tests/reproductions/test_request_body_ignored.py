"""API3: unknown fields and an unsupported `dry_run` are refused. PLAN17: a wrong `expected_version` gets
409.

Steps: send undo, cancellation and release-undo requests with the safeguard in the JSON body, where `POST
edits` takes `expected_version`: {"expected_version": 0} (stale) or {"dry_run": true}.
Expected: 422, as `POST release` answers for the same bodies, or 409.
Bug: 201. The body is ignored and the change is saved.
Control: the stale `expected_version` or `dry_run` is in the query.
"""

import json
import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    for route, fields in [
        ("/edits/{due_id}/undo", {"expected_version": 0}),
        ("/edits/{pending_id}/cancel", {"expected_version": 0}),
        ("/herds/cows/undo", {"dry_run": True}),
        ("/release/undo", {"dry_run": True}),
    ]:
        ranch = Ranch(cluster)
        ranch.save_edit(build_paddock(0))
        due_id = ranch.save_edit(build_paddock(1))["id"]
        pending_id = "cancel" in route and ranch.save_edit(build_paddock(2), time.time() + 86400)["id"]
        if "release" in route:
            ranch.call_api("POST", "/release")
        version = ranch.get_herd()["version"]
        path = route.format(due_id=due_id, pending_id=pending_id)
        query = "&".join(f"{name}={json.dumps(value)}" for name, value in fields.items())
        status = (
            ranch.send_request("POST", f"{path}?{query}")
            if IS_CONTROL
            else ranch.send_request("POST", path, fields)
        )[0]
        if ranch.get_herd()["version"] != version:
            yield f"POST {route} with the body {json.dumps(fields)}: {status=}, and the change was saved"


def test_request_body_ignored(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
