"""Rules for escapes and returns."""

import math
from itertools import groupby

from tests.promise_check.checker.history import TIME_TOLERANCE_S
from tests.promise_check.checker.values import parse_time

INSIDE_CONTAINMENTS = ("contained", "no_fence")
MAX_PROVEN_GAP = 4  # In frame counters
MAX_UNPROVEN_COUNT = 4  # With 11-byte reports, so many can precede the answer to a challenge.


def list_escapes(reports):
    """Return each run of escaped reports that no inside report interrupts."""
    decisive_reports = [each for each in reports if each["containment"] in ("escaped", *INSIDE_CONTAINMENTS)]
    runs = groupby(decisive_reports, lambda report: report["containment"] == "escaped")
    return [list(run) for is_escaped, run in runs if is_escaped]


def select_reads_after(history, dev_eui, containments, opposite_containments):
    """Yield (read, item) if an accepted report has one of `containments`, and no later one the opposite."""
    accepted_reports = history.list_accepted_reports(dev_eui)
    for read, item in history.list_collar_reads(dev_eui):
        opposite_times = (
            each["time"]
            for each in history.reports[dev_eui]
            if each["containment"] in opposite_containments and each["time"] <= read["time"]
        )
        since = max(opposite_times, default=-math.inf)
        times = [
            each["time"]
            for each in accepted_reports
            if each["containment"] in containments
            and each["time"] > since
            and each["accepted_at"] < read["sent_at"]
        ]
        if times and history.is_in_service(dev_eui, times[-1], read["time"]):
            yield read, item


def check_escape_events(history):
    """P8, ST9: each escape with an accepted report has an `animal_outside` event."""
    for dev_eui in history.setup["members"]:
        times = [parse_time(each["occurred_at"]) for each in history.list_events("animal_outside", dev_eui)]
        for reports in list_escapes(history.list_accepted_reports(dev_eui)):
            # A report whose webhook failed can have started the escape.
            inside_times = (
                each["time"]
                for each in history.list_accepted_reports(dev_eui)
                if each["containment"] in INSIDE_CONTAINMENTS and each["time"] < reports[0]["time"]
            )
            start = max(inside_times, default=-math.inf) - TIME_TOLERANCE_S
            end = max(report["accepted_at"] for report in reports)
            event_time = min((time for time in times if start <= time <= end), default=None)
            if event_time is not None:
                times.remove(event_time)
            yield event_time is not None, reports[0]


def check_extra_escape_events(history):
    """ST8, ST9: without losses or reordering, a collar has no more events than escapes."""
    for dev_eui in history.setup["members"]:
        if not history.setup["is_lossy"] and history.is_in_service(dev_eui, -math.inf, math.inf):
            runs = groupby(each["containment"] for each in history.reports[dev_eui] if each["containment"])
            escape_count = sum(containment == "escaped" for containment, _ in runs)
            # A counter also reveals an escape whose only report got 403.
            counts = (each["escape_count"] or 0 for each in history.reports[dev_eui])
            escape_count = max(escape_count, (max(counts, default=0) + 1) // 2)
            event_count = len(history.list_events("animal_outside", dev_eui))
            yield event_count <= escape_count, f"collar {dev_eui}: {event_count=} {escape_count=}"


def check_counted_escape_events(history):
    """P8: even with losses and reordering, a protocol 3 collar has one event for each counted escape."""
    for dev_eui in history.setup["members"]:
        sent_counts, accepted_counts = (
            [report["escape_count"] for report in reports if report.get("escape_count") is not None]
            for reports in (history.reports[dev_eui], history.list_accepted_reports(dev_eui))
        )
        if accepted_counts and history.is_in_service(dev_eui, -math.inf, math.inf):
            min_count = (max(accepted_counts) + 1) // 2 - accepted_counts[0] // 2
            event_count = len(history.list_events("animal_outside", dev_eui))
            is_exact = min_count <= event_count <= (max(sent_counts) + 1) // 2
            yield is_exact, f"collar {dev_eui}: {event_count=} {accepted_counts[-1]=}"


def check_shown_escapes(history):
    """ST9: an accepted escape is shown until the collar sends an inside report."""
    for dev_eui in history.setup["members"]:
        for read, item in select_reads_after(history, dev_eui, ("escaped",), INSIDE_CONTAINMENTS):
            if not is_entering_fence(history, dev_eui, read, item):
                yield item["containment"] == "escaped", f"collar {dev_eui} at {read['time']}"


def is_entering_fence(history, dev_eui, read, item):
    """Return whether the collar has reported `not_entered` since its last accepted escape."""
    for report in reversed(history.reports[dev_eui]):
        if report["containment"] == "not_entered" and report["time"] <= read["time"]:
            return item["containment"] in ("not_entered", None)
        if report["containment"] == "escaped" and report["accepted_at"] < read["sent_at"]:
            break
    return False


def is_return_unproven(history, dev_eui, read):
    """Return whether lost webhooks or a rejoin leave the return unproven (docs/reference/time.md)."""
    reports = [each for each in history.reports[dev_eui] if each["accepted_at"] < read["sent_at"]]
    if not (escaped_reports := [each for each in reports if each["containment"] == "escaped"]):
        return False
    escape = escaped_reports[-1]
    returns = [
        each
        for each in reports
        if each["containment"] in INSIDE_CONTAINMENTS and each["time"] > escape["time"]
    ]
    if escape["protocol"] == 3:  # A brief report has only the digest of a status that the backend lacks.
        return all(each["escape_count"] is None for each in returns)
    if any(each["time"] < read["time"] for each in history.records["network_operation"]):
        return True
    gap = returns[0]["frame_counter"] - escape["frame_counter"]
    return gap > MAX_PROVEN_GAP and len(returns) <= MAX_UNPROVEN_COUNT


def check_shown_returns(history):
    """ST9: without reordering, an accepted return ends the escape, unless a loss leaves it unproven."""
    for dev_eui in () if history.setup["is_lossy"] else history.setup["members"]:
        for read, item in select_reads_after(history, dev_eui, INSIDE_CONTAINMENTS, ("escaped",)):
            is_met = item["containment"] != "escaped" or is_return_unproven(history, dev_eui, read)
            yield is_met, f"collar {dev_eui} at {read['time']}"
