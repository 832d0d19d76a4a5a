"""Indexes the records of one ranch for the rules."""

import math
from collections import defaultdict

from tests.promise_check.checker.plan_model import build_states

# A collar's state is sampled four times a second, and a record is written after the event that it describes.
TIME_TOLERANCE_S = 1.0
# A fault delays a request by up to 25 s, and its recovery or a group's round of 33 s can follow.
MAX_FAULT_DELAY_S = 60


class IncompleteHistoryError(Exception):
    pass


def group_records(records, field_name):
    groups = defaultdict(list)
    for record in records:
        groups[record[field_name]].append(record)
    return groups


def group_reports(records):
    """Return the reports by DevEUI, with the times of their first webhook and first 204, or infinity.

    A report that only got 403 is omitted, so any effect of it violates a rule.
    """
    webhooks, reports = group_records(records["webhook"], "report_id"), []
    for report in records["report"]:
        posts = webhooks[report["report_id"]]
        if {each["status"] for each in posts} == {403}:
            continue
        posted_at = min((each["sent_at"] for each in posts), default=math.inf)
        accepted_at = min((each["time"] for each in posts if each["status"] == 204), default=math.inf)
        reports.append(report | {"posted_at": posted_at, "accepted_at": accepted_at, "posts": posts})
    return group_records(reports, "dev_eui")


def select_collars(saved_operations, dev_eui):
    """Return `dev_eui` and each collar from which replacements lead to it, with the time of its replacement.

    The animals have no ear tags, so a DevEUI selects those collars too.
    """
    end_times = {dev_eui: math.inf}
    replacements = [each for each in saved_operations if each["name"] == "replacement"]
    for operation in reversed(replacements):
        if operation["body"]["dev_eui"] in end_times:
            end_times.setdefault(operation["target"]["dev_eui"], operation["time"])
    for operation in replacements:  # A collar can return to the same animal.
        returned_dev_eui = operation["body"]["dev_eui"]
        if (
            operation["target"]["dev_eui"] in end_times
            and end_times.get(returned_dev_eui, math.inf) < operation["time"]
        ):
            end_times[returned_dev_eui] = math.inf
    return end_times


class RanchHistory:
    def __init__(self, records):
        self.records = group_records(records, "kind")
        [self.setup], [self.final] = self.records["ranch"], self.records["final"]
        self.saved_operations = [each for each in self.records["operation"] if each["status"] < 300]
        self.states = build_states(self.setup["members"], self.saved_operations)
        self.enforcements = group_records(self.records["enforcement"], "dev_eui")
        self.reports = group_reports(self.records)

    def list_possible_states(self, start, end):
        """Return each state that can have been the committed one between `start` and `end`."""
        end_times = [state.answered_at for state in self.states[1:]] + [math.inf]
        pairs = zip(self.states, end_times, strict=True)
        return [state for state, ended_at in pairs if state.sent_at <= end and ended_at >= start]

    def is_in_service(self, dev_eui, start, end):
        states = self.list_possible_states(start - TIME_TOLERANCE_S, end + TIME_TOLERANCE_S)
        return all(dev_eui in state.members for state in states)

    def list_enforced_fences(self, dev_eui, start, end):
        fences = [[]]
        for record in self.enforcements[dev_eui]:
            if record["time"] <= start - TIME_TOLERANCE_S:
                fences = [record["rings"]]
            elif record["time"] <= end + TIME_TOLERANCE_S:
                fences.append(record["rings"])
        return fences

    def list_accepted_reports(self, dev_eui):
        """Return the reports that got 204, and that the collar built while it was in service."""
        return [
            report
            for report in self.reports[dev_eui]
            if report["accepted_at"] < self.final["time"] - TIME_TOLERANCE_S
            and self.is_in_service(dev_eui, report["time"], report["time"])
        ]

    def list_collar_reads(self, dev_eui):
        """Return (read, item) for each read of the collar list that has the collar."""
        reads = self.records["collars"]
        return [(read, item) for read in reads for item in read["items"] if item["dev_eui"] == dev_eui]

    def list_events(self, event_type, dev_eui=None):
        return [
            each for each in self.final["events"] if (each["type"], each["dev_eui"]) == (event_type, dev_eui)
        ]
