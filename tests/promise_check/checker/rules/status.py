"""Rules for the status of collars. A ranch has one reader, so its reads are ordered."""

from itertools import pairwise

from tests.promise_check.checker.history import MAX_FAULT_DELAY_S, TIME_TOLERANCE_S
from tests.promise_check.checker.values import convert_position, parse_time

VERSION_FIELDS = ("desired_version", "due_version", "confirmed_version", "stored_version")
PULSE_LIMIT = 30
MAX_TIMESTAMP_AGE_S = 5
RECEIPT_KINDS = ("confirmed", "stored")


def check_shown_receipts(history):
    """B3, P3: `confirmed_version` and `stored_version` are versions that the collar has acknowledged."""
    for dev_eui in history.setup["members"]:
        for read, item in history.list_collar_reads(dev_eui):
            reports = [each for each in history.reports[dev_eui] if each["time"] <= read["time"]]
            for kind in RECEIPT_KINDS:
                if version := item[f"{kind}_version"]:
                    is_sent = any([kind, version] in report["receipts"] for report in reports)
                    yield is_sent, f"collar {dev_eui} at {read['time']}: {kind} {version}"


def check_accepted_receipts(history):
    """P3, NET1, ST1: a read after an acknowledgement's 204 shows at least that version."""
    for dev_eui in history.setup["members"]:
        reports = history.list_accepted_reports(dev_eui)
        for read, item in history.list_collar_reads(dev_eui):
            missing_receipts = {
                (kind, version)
                for report in reports
                for kind, version in report["receipts"]
                if report["accepted_at"] < read["sent_at"] and version > item[f"{kind}_version"]
            }
            yield not missing_receipts, f"collar {dev_eui} at {read['time']}: {missing_receipts=}"


def check_monotonic_versions(history):
    """B3, ST1: the four versions only rise."""
    for dev_eui in history.setup["members"]:
        for (_, earlier), (read, later) in pairwise(history.list_collar_reads(dev_eui)):
            yield (
                all(later[name] >= earlier[name] for name in VERSION_FIELDS),
                f"collar {dev_eui} at {read['time']}",
            )


def check_status_regression(history):
    """B3: while its versions stay the same, a collar keeps `has_due_fence` and the status `stored`."""
    for dev_eui in history.setup["members"]:
        for (_, earlier), (read, later) in pairwise(history.list_collar_reads(dev_eui)):
            if all(later[name] == earlier[name] for name in VERSION_FIELDS):
                has_regressed = earlier["has_due_fence"] > later["has_due_fence"]
                has_regressed |= earlier["status"] == "stored" != later["status"]
                yield not has_regressed, f"collar {dev_eui} at {read['time']}"


def check_synced_status(history):
    """B3: a collar is `synced` exactly if it has confirmed `desired_version`."""
    for read in history.records["collars"]:
        for item in read["items"]:
            yield (
                (item["status"] == "synced") == (0 < item["confirmed_version"] == item["desired_version"]),
                item,
            )


def check_desired_versions(history):
    """P1: a read after an edit shows at least its version as `desired_version` of the edit's collars."""
    for operation in history.saved_operations:
        if operation["name"] in ("edit", "pen", "release"):
            version, groups = operation["response"]["version"], operation["response"]["changes"]["fences"]
            for dev_eui in (dev_eui for group in groups for dev_eui in group["dev_euis"]):
                for read, item in history.list_collar_reads(dev_eui):
                    if read["sent_at"] > operation["time"]:
                        yield item["desired_version"] >= version, f"collar {dev_eui} at {read['time']}"


def is_late_arrival(time, report):
    """A webhook whose timestamp is over 5 s old has the time of its arrival (docs/reference/time.md)."""
    is_late = report["time"] + MAX_TIMESTAMP_AGE_S - TIME_TOLERANCE_S <= time <= report["accepted_at"]
    return is_late and any(
        post["sent_at"] <= time <= post["time"] + (0 if post["status"] == 204 else MAX_FAULT_DELAY_S)
        for post in report["posts"]
    )


def is_time_of_report(time, report, reports):
    """A collar's times never fall, so a timely report that follows a late one can have that one's time."""
    delay_s = time - report["time"]
    if abs(delay_s) <= TIME_TOLERANCE_S or is_late_arrival(time, report):
        return True
    earlier_reports = (each for each in reports if each["time"] < report["time"])
    return 0 < delay_s <= MAX_TIMESTAMP_AGE_S and any(is_late_arrival(time, each) for each in earlier_reports)


def check_shown_positions(history):
    """A shown position is that of the report whose time is `position_at`."""
    for dev_eui in history.setup["members"]:
        items = (item for _, item in history.list_collar_reads(dev_eui) if item["position"])
        for shown_at, *position in sorted(
            {(each["position_at"], *convert_position(each["position"])) for each in items}
        ):
            is_reported = any(
                report["position"] == position
                and is_time_of_report(parse_time(shown_at), report, history.reports[dev_eui])
                for report in history.reports[dev_eui]
            )
            yield is_reported, f"collar {dev_eui}: {position} at {shown_at}"


def check_shown_pulse_limits(history):
    """P9: `is_pulse_limit_reached` is true only after 30 pulses, and null for an older collar."""
    for dev_eui in history.setup["members"]:
        counted_reports = [each for each in history.reports[dev_eui] if each["stimuli"]]
        limit_times = [each["time"] for each in counted_reports if each["stimuli"][1] >= PULSE_LIMIT]
        for read, item in history.list_collar_reads(dev_eui):
            if item["is_pulse_limit_reached"] is not None:
                is_reached = bool(limit_times) and limit_times[0] <= read["time"]
                is_met = counted_reports and item["is_pulse_limit_reached"] <= is_reached
                yield is_met, f"collar {dev_eui} at {read['time']}"


def check_flags(history):
    """ST2: a healthy collar gets no flag of a defect."""
    for read in history.records["collars"]:
        for item in read["items"]:
            details = f"collar {item['dev_eui']} at {read['time']}: {item['flags']}"
            yield set(item["flags"]) <= {"never_heard", "no_valid_time"}, details
