"""Rules for tracks. Each takes a `FleetHistory`."""

import math

from tests.promise_check.checker.history import TIME_TOLERANCE_S, group_records
from tests.promise_check.checker.values import convert_position, parse_time

MAX_LOSS_S = 10
UPLINK_INTERVAL_S = 5
NODE_TARGETS = ("backend", "machine")


def has_time_of_report(point, report):
    """A point's time has whole seconds."""
    is_timely = abs(parse_time(point["time"]) - report["time"]) <= 1 + TIME_TOLERANCE_S
    return is_timely and point["dev_eui"] == report["dev_eui"]


def is_point_of_report(point, report):
    return convert_position(point["position"]) == report["position"] and has_time_of_report(point, report)


def check_track_positions(history):
    """P9: each position of a track is that of a separate report, with that report's time."""
    for read in history.records["track"]:
        reports = [
            report
            for collar_reports in history.list_selected_reports(read["dev_eui"])
            for report in collar_reports
            if report["posted_at"] <= read["time"]
        ]
        for point in read["items"]:
            report = next((each for each in reports if is_point_of_report(point, each)), None)
            if report:
                reports.remove(report)
            yield report and report["position_form"], f"collar {read['dev_eui']} at {read['time']}: {point}"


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


def may_be_lost(report, loss_periods):
    return any(start <= report["accepted_at"] and report["posted_at"] <= end for start, end in loss_periods)


def is_decodable(report, earlier_reports, has_foreign_fence):
    """Return whether the ranch has accepted what docs/firmware/protocol-3.md needs for the position."""
    form = report["position_form"]
    # The first report of a session counts only if it names a version (docs/reference/time.md).
    is_unversioned = report["protocol"] < 3 and report["containment"] is None
    if is_unversioned and all(each["session_id"] != report["session_id"] for each in earlier_reports):
        return False
    if form == "low_bits":
        return any(each["position_form"] == "whole" or each["has_area"] for each in earlier_reports)
    if form == "brief" and not has_foreign_fence:
        columns = zip(*(each["reported_status"] for each in earlier_reports), strict=True)
        known_status = [next((each for each in values[::-1] if each is not None), None) for values in columns]
        return known_status == report["status"]
    return form == "whole" or not has_foreign_fence


def list_expected_positions(history):
    """Yield (report, whether it is decodable, the track's points) for each position that no fault excuses."""
    loss_periods = list_loss_periods(history)
    enforcements = group_records(history.records["enforcement"], "dev_eui")
    for dev_eui, reads in history.group_final_reads("track").items():
        points, reports = [point for read in reads for point in read["items"]], history.reports[dev_eui]
        start = max((each["time"] for each in history.list_interruptions(dev_eui, "transfer")), default=0)
        retirements = history.list_interruptions(dev_eui, "retirement", "replacement")
        end = min((each["sent_at"] for each in retirements), default=reads[0]["sent_at"] - MAX_LOSS_S)
        # A fragment of the former ranch can still be queued at the transfer.
        foreign_versions = {
            each["version"] for each in enforcements[dev_eui] if each["time"] < start + UPLINK_INTERVAL_S
        }
        for index, report in enumerate(reports):
            if (
                report["position_form"]
                and start + TIME_TOLERANCE_S < report["time"] <= report["accepted_at"] < end
                and all(later["posted_at"] > report["accepted_at"] for later in reports[index + 1 :])
                and not may_be_lost(report, loss_periods)
            ):
                earlier_reports = [
                    each
                    for each in reports[:index]
                    if start < each["posted_at"] and each["accepted_at"] < report["posted_at"]
                ]
                has_foreign_fence = report["active_version"] in foreign_versions
                durable_reports = [each for each in earlier_reports if not may_be_lost(each, loss_periods)]
                is_expected = all(
                    is_decodable(report, each, has_foreign_fence)
                    for each in (earlier_reports, durable_reports)
                )
                yield report, is_expected, points


def check_track_losses(history):
    """A track has each decodable report that was the latest at its 204, except 10 s before a node's kill."""
    for report, is_expected, points in list_expected_positions(history):
        if is_expected:
            yield any(is_point_of_report(point, report) for point in points), report


def check_undecodable_positions(history):
    """A shortened position without an accepted reference point is omitted or exact, and never guessed."""
    for report, is_expected, points in list_expected_positions(history):
        if not is_expected:
            timely_points = [each for each in points if has_time_of_report(each, report)]
            yield not timely_points or any(is_point_of_report(each, report) for each in timely_points), report


def check_transferred_tracks(history):
    """After a transfer, neither ranch gets a position from before it."""
    for read in history.records["track"]:
        transfers = history.list_interruptions(read["dev_eui"], "transfer")
        if times := [each["sent_at"] for each in transfers if each["time"] < read["sent_at"]]:
            earlier_points = [each for each in read["items"] if parse_time(each["time"]) + 1 < times[-1]]
            yield not earlier_points, f"{read['ranch_id']} at {read['time']}: {earlier_points[:1]}"
