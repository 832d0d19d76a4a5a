"""Rules for tracks. Each takes a `FleetHistory`."""

import math

from tests.promise_check.checker.history import TIME_TOLERANCE_S
from tests.promise_check.checker.values import convert_position, parse_time

MAX_LOSS_S = 10
NODE_TARGETS = ("backend", "machine")


def is_point_of_report(point, report):
    """A point's time has whole seconds."""
    is_timely = abs(parse_time(point["time"]) - report["time"]) <= 1 + TIME_TOLERANCE_S
    is_same_collar = point["dev_eui"] == report["dev_eui"]
    return is_timely and is_same_collar and convert_position(point["position"]) == report["position"]


def check_track_positions(history):
    """P9: each position of a track is that of a separate report, with that report's time."""
    for read in history.records["track"]:
        reports = [
            report
            for dev_eui in history.list_selected_collars(read["dev_eui"])
            for report in history.reports[dev_eui]
            if report["posted_at"] <= read["time"]
        ]
        for point in read["items"]:
            report = next((each for each in reports if is_point_of_report(point, each)), None)
            if report:
                reports.remove(report)
            yield report and report["has_position"], f"collar {read['dev_eui']} at {read['time']}: {point}"


def list_loss_periods(history):
    """Return (start, end) for each killed node: its last 10 s, or the time since a database outage began."""
    periods, faults = [], history.records["service_fault"]
    for kill in faults:
        if kill["action"] == "kill" and kill["target"] in NODE_TARGETS:
            recovery_times = (each["time"] for each in history.records["fault_end"])
            recovered_at = max((time for time in recovery_times if time < kill["sent_at"]), default=-math.inf)
            start = min(
                each["sent_at"] for each in faults if recovered_at < each["sent_at"] <= kill["sent_at"]
            )
            periods.append((start - MAX_LOSS_S - TIME_TOLERANCE_S, kill["time"]))
    return periods


def check_track_losses(history):
    """A track has each report that was the latest at its 204, except in the 10 s before a node was killed."""
    loss_periods = list_loss_periods(history)
    for dev_eui, reads in history.group_final_reads("track").items():
        points, reports = [point for read in reads for point in read["items"]], history.reports[dev_eui]
        start = max((each["time"] for each in history.list_interruptions(dev_eui, "transfer")), default=0)
        retirements = history.list_interruptions(dev_eui, "retirement", "replacement")
        end = min((each["sent_at"] for each in retirements), default=reads[0]["sent_at"] - MAX_LOSS_S)
        for index, report in enumerate(reports):
            if (
                report["has_position"]
                and start + TIME_TOLERANCE_S < report["time"] <= report["accepted_at"] < end
                and all(later["posted_at"] > report["accepted_at"] for later in reports[index + 1 :])
                and not any(
                    low <= report["accepted_at"] and report["posted_at"] <= high for low, high in loss_periods
                )
            ):
                yield any(is_point_of_report(point, report) for point in points), report


def check_transferred_tracks(history):
    """After a transfer, neither ranch gets a position from before it."""
    for read in history.records["track"]:
        transfers = history.list_interruptions(read["dev_eui"], "transfer")
        if times := [each["sent_at"] for each in transfers if each["time"] < read["sent_at"]]:
            earlier_points = [each for each in read["items"] if parse_time(each["time"]) + 1 < times[-1]]
            yield not earlier_points, f"{read['ranch_id']} at {read['time']}: {earlier_points[:1]}"
