"""Rules for durability and for retries."""

from tests.promise_check.checker.history import group_records
from tests.promise_check.checker.values import convert_geometry


def check_outcome_per_key(history):
    """API1: all attempts with one key have one change, or are all refused."""
    for attempts in group_records(history.records["attempt"], "key").values():
        outcomes = {each["change_id"] for each in attempts if 200 <= each["status"] < 300}
        if any(each["status"] in (404, 409, 422) and each["code"] != "already_applied" for each in attempts):
            outcomes.add("refused")
        yield len(outcomes) <= 1, attempts


def check_attempts_before_backpressure(history):
    """API2: no attempt is saved if the latest one got 429."""
    for attempts in group_records(history.records["attempt"], "key").values():
        last_sent_at = max(each["sent_at"] for each in attempts)
        if any(each["code"] == "queue_full" and each["sent_at"] == last_sent_at for each in attempts):
            yield not any(each["change_id"] for each in attempts), attempts


def check_release_admission(history):
    """PLAN14: no release is refused."""
    for operation in history.records["operation"]:
        if operation["name"] == "release":
            yield operation["status"] < 300, operation


def check_change_list(history):
    """P1, P5: the ranch's changes are exactly the operations that succeeded, in their order."""
    expected_ids = [
        each["response"] and each["response"]["changes"]["id"] for each in history.saved_operations
    ]
    actual_ids = history.final["change_ids"]
    yield len(actual_ids) == len(expected_ids), f"{len(actual_ids)} changes, {len(expected_ids)} operations"
    for expected_id, actual_id in zip(expected_ids, actual_ids, strict=False):
        yield expected_id in (None, actual_id), f"{expected_id=} {actual_id=}"


def check_stored_edits(history):
    """B1, PLAN17: a saved edit keeps its version and the submitted fence."""
    operations = {each["key"]: each for each in history.saved_operations}
    for record in history.records["stored_edit"]:
        operation, edit = operations[record["key"]], record["edit"]
        expected = operation["response"]["version"], convert_geometry(operation["body"]["geometry"])
        yield edit and (edit["version"], convert_geometry(edit["geometry"])) == expected, record


def check_edit_versions(history):
    """P1: each edit has a higher version than the ranch's earlier edits."""
    previous_version = 0
    for operation in history.saved_operations:
        if operation["name"] in ("edit", "pen", "release"):
            version = operation["response"]["version"]
            yield version > previous_version, f"{version=} {previous_version=}"
            previous_version = version
