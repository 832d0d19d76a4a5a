"""Rules for each collar's proof of the whole run.

The animals have no ear tags, so a proof also has the earlier collars of each animal that wore its collar.
"""

from tests.promise_check.checker.history import TIME_TOLERANCE_S, select_collars
from tests.promise_check.checker.values import parse_time


def list_all_assignments(proof):
    edits = proof["statement"]["edits"]
    return [assignment | {"rings": edit["rings"]} for edit in edits for assignment in edit["assignments"]]


def list_assignments(proof):
    """Return the assignments of the proof's own collar."""
    return [
        assignment for assignment in list_all_assignments(proof) if assignment["dev_eui"] == proof["dev_eui"]
    ]


def contains_time(period, start_field, end_field, time, margin_s):
    return parse_time(period[start_field]) - margin_s <= time < parse_time(period[end_field]) + margin_s


def list_escapes_at(proof, time, margin_s):
    return [
        incident
        for incident in proof["statement"]["incidents"]
        if (incident["dev_eui"], incident["kind"]) == (proof["dev_eui"], "escaped")
        and contains_time(incident, "started_at", "ended_at", time, margin_s)
    ]


def check_proof_collars(history):
    """PRF2: another collar in a proof is one that its collar has replaced, with receipts that it has sent."""
    for proof in history.records["proof"]:
        dev_eui = proof["dev_eui"]
        allowed = set(select_collars(history.saved_operations, dev_eui))
        assignments = list_all_assignments(proof)
        listed = {entry["dev_eui"] for entry in assignments + proof["statement"]["incidents"]}
        stated = {
            (assignment["dev_eui"], receipt["kind"], assignment["version"])
            for assignment in assignments
            for receipt in assignment["receipts"]
        }
        sent = {
            (sender, *receipt)
            for sender in listed
            for report in history.reports[sender]
            for receipt in report["receipts"]
        }
        yield (
            listed <= allowed and stated <= sent,
            f"collar {dev_eui}: unrelated {listed - allowed}, unsent {stated - sent}",
        )


def is_in_one_period(history, report, receipt):
    """A proof omits a receipt that arrives after its collar changed herds (docs/reference/proof.md)."""
    reports = history.reports[report["dev_eui"]]
    first_index = next(index for index, each in enumerate(reports) if receipt in each["receipts"])
    # The move was sent at the earliest in answer to the previous report.
    states = history.list_possible_states(reports[max(first_index - 1, 0)]["time"], report["accepted_at"])
    return len({state.members.get(report["dev_eui"]) for state in states}) == 1


def check_proof_receipts(history):
    """PRF1: a proof has each accepted receipt, and none that the collar did not send."""
    for proof in history.records["proof"]:
        dev_eui = proof["dev_eui"]
        stated = {
            (receipt["kind"], each["version"])
            for each in list_assignments(proof)
            for receipt in each["receipts"]
        }
        sent = {tuple(receipt) for each in history.reports[dev_eui] for receipt in each["receipts"]}
        accepted = {
            tuple(receipt)
            for each in history.list_accepted_reports(dev_eui)
            for receipt in each["receipts"]
            if is_in_one_period(history, each, receipt)
        }
        yield (
            accepted <= stated <= sent,
            f"collar {dev_eui}: missing {accepted - stated}, unsent {stated - sent}",
        )


def check_proof_enforcements(history):
    """PRF3: a proof has each version that the collar activated, with its fence, as possible at that time."""
    for proof in history.records["proof"]:
        dev_eui, assignments = proof["dev_eui"], list_assignments(proof)
        for record in history.enforcements[dev_eui]:
            version, time = record["version"], record["time"]
            if version and history.is_in_service(dev_eui, time, time):
                # A move that was reissued before it had a receipt appears under its new version.
                has_receipt = any(
                    report["accepted_at"] < time and version in (each[1] for each in report["receipts"])
                    for report in history.reports[dev_eui]
                )
                is_omitted = not has_receipt and all(each["version"] != version for each in assignments)
                is_listed = any(
                    (each["version"] > version if is_omitted else each["version"] == version)
                    and each["rings"] == record["rings"]
                    and contains_time(each, "possible_from", "possible_until", time, TIME_TOLERANCE_S)
                    for each in assignments
                )
                yield is_listed, f"collar {dev_eui} at {time}: {version=}"


def check_proof_due_fences(history):
    """PRF1: at the time of each report, the proof's due fence is that of the model."""
    for proof in history.records["proof"]:
        dev_eui, assignments = proof["dev_eui"], list_assignments(proof)
        for time in (report["time"] for report in history.reports[dev_eui]):
            state, *other_states = history.list_possible_states(
                time - TIME_TOLERANCE_S, time + TIME_TOLERANCE_S
            )
            if not other_states:
                due_fences = [
                    each["rings"]
                    for each in assignments
                    if contains_time(each, "due_from", "due_until", time, 0)
                ]
                yield (
                    (due_fences or [[]]) == [state.get_due_fence(dev_eui, time) or []],
                    f"collar {dev_eui} at {time}",
                )


def check_proof_escapes(history):
    """PRF4: each accepted report of an escape lies in an incident."""
    for proof in history.records["proof"]:
        for report in history.list_accepted_reports(proof["dev_eui"]):
            if report["containment"] == "escaped":
                yield list_escapes_at(proof, report["time"], TIME_TOLERANCE_S), report


def check_proof_returns(history):
    """PRF4: an escape without `is_uncertain` covers no accepted report of a contained animal."""
    for proof in history.records["proof"]:
        for report in history.list_accepted_reports(proof["dev_eui"]):
            if report["containment"] == "contained":
                incidents = list_escapes_at(proof, report["time"], -TIME_TOLERANCE_S)
                yield all(incident["is_uncertain"] for incident in incidents), report
