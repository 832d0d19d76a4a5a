"""Rules that compare the API's answers with the model of plans."""

from tests.promise_check.checker.values import convert_geometry, parse_time


def list_matching_states(history, read):
    """Return each (state, time) that explains all herds of `read`."""
    shown_plans = {
        herd["id"]: (
            convert_geometry(herd["current_edit"] and herd["current_edit"]["geometry"]),
            [
                (parse_time(each["activate_at"]), convert_geometry(each["geometry"]))
                for each in herd["scheduled_edits"]
            ],
            herd["scheduled_count"],
        )
        for herd in read["items"]
    }
    move_limit = 1 if read["kind"] == "view_herds" else None
    start, end = read["sent_at"], read["time"]
    return [
        (state, time)
        for state in history.list_possible_states(start, end)
        for time in {
            start,
            end,
            *(time for moves in state.moves.values() for time in moves if start < time < end),
        }
        if shown_plans
        == {
            key: (state.get_herd_fence(key, time), moves[:move_limit], len(moves))
            for key in state.moves
            for moves in [state.list_pending_moves(key, time)]
        }
    ]


def list_transitions(history):
    return zip(history.saved_operations, history.states, history.states[1:], strict=False)


def check_herd_plans(history):
    """P6, PLAN1, PLAN2, PLAN8 to PLAN10, PLAN15: the herds have the model's due and pending moves."""
    for read in history.records["herds"]:
        yield list_matching_states(history, read), f"read at {read['time']}"


def check_memberships(history):
    """PLAN12, PLAN13: the active collars and their herds are those of the model."""
    for read in history.records["collars"]:
        members = {item["dev_eui"]: item["herd_id"] for item in read["items"]}
        states = history.list_possible_states(read["sent_at"], read["time"])
        yield any(state.members == members for state in states), f"read at {read['time']}: {members}"


def check_readiness(history):
    """P6, ST3: every collar of a herd that is `ready` or has `no_fence` enforces its due fence."""
    for read in history.records["herds"]:
        matches = list_matching_states(history, read)
        for herd in read["items"]:
            if matches and herd["readiness"] in ("ready", "no_fence"):
                is_enforced = any(
                    all(
                        state.get_due_fence(dev_eui, time)
                        in history.list_enforced_fences(dev_eui, read["sent_at"], read["time"])
                        for dev_eui, herd_id in state.members.items()
                        if herd_id == herd["id"]
                    )
                    for state, time in matches
                )
                yield is_enforced, f"herd {herd['id']} at {read['time']}"


def check_change_sets(history):
    """PLAN16: `changes.fences` names each collar whose due fence changes, with its new fence."""
    for operation, before, after in list_transitions(history):
        groups = operation["response"]["changes"]["fences"] if operation["response"] else []
        listed_fences = {
            dev_eui: convert_geometry(group["after"] and group["after"]["geometry"])
            for group in groups
            for dev_eui in group["dev_euis"]
        }
        for dev_eui in after.members:
            stated_fence = listed_fences.get(dev_eui, before.get_due_fence(dev_eui, after.saved_at) or [])
            details = f"{operation['name']} at {after.saved_at}: collar {dev_eui}"
            yield stated_fence == after.get_due_fence(dev_eui, after.saved_at), details


def summarize_changes(changes):
    """Omit the ids, which a dry run does not reserve."""
    fences = [(each["dev_euis"], each["after"] and each["after"]["geometry"]) for each in changes["fences"]]
    moves = [
        (field_name, each["herd_id"], each["activate_at"], each["collar_count"])
        for field_name in ("added_moves", "dropped_moves")
        for each in changes[field_name]
    ]
    return fences, moves


def check_reviewed_changes(history):
    """PLAN16: an operation with `expected_changes` saves the fences and moves of its dry run."""
    reviewed_changes = {review["path"]: review["changes"] for review in history.records["review"]}
    for operation in history.saved_operations:
        if operation["response"] and (expected := reviewed_changes.get(operation["path"])):
            is_equal = summarize_changes(operation["response"]["changes"]) == summarize_changes(expected)
            yield is_equal, f"{operation['name']} at {operation['time']}"


def check_fence_removals(history):
    """PLAN12: a change of herds removes no due fence without `confirm_fence_removal`."""
    for operation, before, after in list_transitions(history):
        if operation["name"] in ("join", "split", "merge") and not operation["body"].get(
            "confirm_fence_removal"
        ):
            for dev_eui in after.members:
                if before.get_due_fence(dev_eui, after.saved_at):
                    yield (
                        after.get_due_fence(dev_eui, after.saved_at),
                        f"collar {dev_eui} at {after.saved_at}",
                    )
