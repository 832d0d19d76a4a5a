"""Rules for a ranch with signed groups. Each of its edits is immediate, and has a fence of its own."""

from tests.promise_check.checker.history import MAX_FAULT_DELAY_S, group_records
from tests.promise_check.checker.values import convert_geometry


def index_edits(history):
    """Return (rings, DevEUIs for which the edit makes them due), by version."""
    return {
        operation["response"]["version"]: (
            rings,
            {dev_eui for dev_eui in state.members if state.get_due_fence(dev_eui, state.saved_at) == rings},
        )
        for operation, state in zip(history.saved_operations, history.states[1:], strict=True)
        if operation["name"] in ("edit", "pen")
        for rings in [convert_geometry(operation["body"]["geometry"])]
    }


def index_members(history):
    """Return the DevEUIs that have had each (group id, member index)."""
    members = {}
    for record in history.records["membership"]:
        if record["group_id"]:
            members.setdefault((record["group_id"], record["member_index"]), set()).add(record["dev_eui"])
    return members


def check_group_deliveries(history):
    """GRP3: group frames deliver fences after a fault, so the other rules of groups have a subject."""
    receptions = history.records["group_reception"]
    yield any(each["has_activated"] for each in receptions), f"{len(receptions)} receptions, no activation"


def check_member_indices(history):
    """GRP1: no member index under one group key is given to two collars."""
    for member, dev_euis in index_members(history).items():
        yield len(dev_euis) == 1, f"{member}: {dev_euis}"


def check_named_members(history):
    """GRP2: a message names only members for which its edit is due, so none that was retired or penned."""
    edits, members = index_edits(history), index_members(history)
    for message in history.records["group_message"]:
        named = {
            dev_eui
            for index in message["member_indices"]
            for dev_eui in members.get((message["group_id"], index), ())
        }
        if edit := edits.get(message["version"]):
            yield named <= edit[1], f"version {message['version']} names {named - edit[1]}"


def check_version_fences(history):
    """P2, GRP5: despite forged and replayed frames, a version is enforced only as its edit assigned it."""
    edits = index_edits(history)
    for record in history.records["enforcement"]:
        if record["version"]:
            rings, dev_euis = edits.get(record["version"], (None, ()))
            details = f"collar {record['dev_eui']} at {record['time']}: version {record['version']}"
            yield record["rings"] == rings and record["dev_eui"] in dev_euis, details


def check_stolen_members(history):
    """A stolen member is told to leave its group, and gets the key of no other."""
    memberships = group_records(history.records["membership"], "dev_eui")
    for theft in history.saved_operations:
        if theft["name"] == "theft":
            records = memberships[theft["target"]["dev_eui"]]
            later_records = [each for each in records if each["time"] > theft["time"] + MAX_FAULT_DELAY_S]
            yield not any(each["group_id"] for each in later_records + records[-1:]), records
