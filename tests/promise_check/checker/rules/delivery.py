"""Rules for what the collars receive and enforce."""

from itertools import pairwise


def check_enforced_versions(history):
    """B2: a collar's enforced version only rises."""
    for records in history.enforcements.values():
        for earlier, later in pairwise(records):
            yield later["version"] > earlier["version"], later


def check_enforced_fences(history):
    """P2, P6: a collar activates only a fence that a saved operation has made due for it."""
    for record in history.records["enforcement"]:
        if record["rings"]:
            dev_eui, time = record["dev_eui"], record["time"]
            is_planned = any(
                record["rings"] in state.list_due_fences(dev_eui, time) for state in history.states
            )
            yield is_planned, f"collar {dev_eui} at {time}: version {record['version']}"


def check_convergence(history):
    """B4, P4: after the faults, each active collar enforces its due fence and is `synced`."""
    time = history.final["time"]
    for item in history.final["collars"]:
        fence = history.list_enforced_fences(item["dev_eui"], time, time)[-1]
        yield (
            item["status"] == "synced" and fence == history.states[-1].get_due_fence(item["dev_eui"], time),
            item,
        )


def check_final_release(history):
    """PLAN14: a release that is not undone removes every fence, also those of retired collars."""
    if history.saved_operations and history.saved_operations[-1]["name"] == "release":
        for dev_eui, records in history.enforcements.items():
            is_retired = dev_eui not in history.states[-1].members
            yield not records[-1]["rings"], f"collar {dev_eui}: {is_retired=}"


def check_queue_lengths(history):
    """NET4: at most one fragment is queued for a collar."""
    for record in history.records["downlink"]:
        yield record["queue_length"] <= 1, record
