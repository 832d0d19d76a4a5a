"""Rules for releases across ranches. Each takes a `ReleaseHistory`."""

from tests.promise_check.checker.history import group_records
from tests.promise_check.checker.values import convert_geometry


def get_herd_states(release):
    return {(herd["ranch_id"], herd["herd_id"]): herd["state"] for herd in release["herds"]}


def check_release_selections(history):
    """The answer to a release, an extension or an undo has exactly the selected herds."""
    for operation in history.operations:
        if operation["name"] != "area_edit":
            expected_herds = history.get_state(operation["time"]).herd_states.keys()
            is_met = (
                operation["status"] < 300 and get_herd_states(operation["response"]).keys() == expected_herds
            )
            yield is_met, f"{operation['name']} at {operation['time']}: status {operation['status']}"


def check_release_progress(history):
    """An answered release is applied without a repetition, and each herd has the model's `state`."""
    for read in history.records["area_read"]:
        release, expected_states = read["release"], history.get_state(read["sent_at"]).herd_states
        is_applied = not (release["pending_ranch_ids"] or release["failed_ranches"])
        differences = get_herd_states(release).items() ^ expected_states.items()
        yield is_applied and not differences, f"read at {read['time']}: {is_applied=} {differences=}"


def check_released_herds(history):
    """Exactly the selected herds lose their fence, and the undo leaves alone those that were fenced again."""
    for read in history.records["area_read"]:
        state = history.get_state(read["sent_at"])
        for herd in read["herds"]:
            expected_fence = state.get_due_fence((herd["ranch_id"], herd["id"]))
            fence = convert_geometry(herd["current_edit"] and herd["current_edit"]["geometry"])
            is_met = (fence, herd["is_released"]) == (expected_fence, not expected_fence)
            yield is_met, f"herd {herd['ranch_id']}/{herd['id']} at {read['time']}"


def check_release_repetitions(history):
    """Each decided repetition of a staff request returns the same release."""
    attempts = group_records(history.records["attempt"], "key")
    for operation in history.operations:
        if operation["name"] != "area_edit" and operation["status"] < 300:
            for attempt in attempts[operation["key"]]:
                if 0 < attempt["status"] <= 500:
                    yield (
                        attempt["change_id"] == operation["response"]["id"],
                        f"{operation['name']}: {attempt}",
                    )


def check_release_list(history):
    """P1: the list has each answered release once, and no other."""
    expected_ids = [
        each["response"].get("id") for each in history.operations if each["name"] == "area_release"
    ]
    for final in history.records["area_final"]:
        yield final["release_ids"] == expected_ids[::-1], f"{final['release_ids']=} {expected_ids=}"


def check_area_release_events(history):
    """A request and its repetitions raise one `ranch_released` in each ranch where it releases a herd."""
    for read in history.records["area_events"]:
        event_count = sum(each["type"] == "ranch_released" for each in read["items"])
        expected_count = history.final_state.event_counts[read["ranch_id"]]
        yield event_count == expected_count, f"{read['ranch_id']}: {event_count=} {expected_count=}"


def check_released_collars(history):
    """P4: in the end, a released herd's collar enforces no fence, and any other its herd's last one."""
    enforcements = group_records(history.records["enforcement"], "dev_eui")
    for herd in history.records["area_herd"]:
        expected_fence = history.final_state.get_due_fence((herd["ranch_id"], herd["herd_id"]))
        yield enforcements[herd["dev_eui"]][-1]["rings"] == expected_fence, herd
