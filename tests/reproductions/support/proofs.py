"""Reads the statements of proofs."""

import time

from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.times import format_time


def get_statement(ranch, query):
    for _ in range(10):
        status, response, _ = ranch.send_request("GET", f"/proof?{query}")
        if status != 429:
            break
        time.sleep(1)
    assert status == 200, f"GET /proof?{query}: status {status}: {response}"
    return response["statement"]


def list_assignments(statement):
    """Return each assignment with the `paddock_name`, `rings` and `handovers` of its edit."""
    return [
        assignment | select_fields(edit, "paddock_name rings handovers")
        for edit in statement["edits"]
        for assignment in edit["assignments"]
    ]


def list_incidents(ranch, animal, start):
    return ranch.call_api("GET", f"/proof?dev_eui={animal.dev_eui}&start={format_time(start)}")["statement"][
        "incidents"
    ]
