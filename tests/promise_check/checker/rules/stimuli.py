"""Rules for the totals of cues and pulses. Each takes a `FleetHistory`."""

from tests.promise_check.checker.history import TIME_TOLERANCE_S
from tests.promise_check.checker.values import parse_time


def get_counts(read):
    total = read["total"]
    return [total["cue_count"], total["pulse_count"]] if total and total["cue_count"] is not None else None


def check_stimulus_totals(history):
    """P9: the total of a collar that has stayed on its animal is its own at `counted_until`."""
    for read in history.records["stimuli"]:
        dev_eui = read["dev_eui"]
        is_interrupted = any(each["sent_at"] <= read["time"] for each in history.interruptions[dev_eui])
        if get_counts(read) and not is_interrupted:
            counted_until = max(
                parse_time(day["counted_until"]) for day in read["items"] if day["counted_until"]
            )
            own_counts = [
                report["stimuli"]
                for report in history.reports[dev_eui]
                if abs(report["time"] - counted_until) <= TIME_TOLERANCE_S
            ]
            yield (
                get_counts(read) in own_counts,
                f"collar {dev_eui} at {read['time']}: {get_counts(read)} {own_counts=}",
            )


def filter_counting_reports(reports):
    return [report for report in reports if report["has_stimuli"]]


def add_counts(counts):
    return [sum(column) for column in zip([0, 0], *filter(None, counts), strict=True)]


def check_final_stimuli(history):
    """P9: the final totals have every accepted count, and the ranches of a collar count nothing twice."""
    last_fault_time = max((each["time"] for each in history.records["fault_end"]), default=0)
    for dev_eui, reads in history.group_final_reads("stimuli").items():
        # A crash can lose counts, so only those that were sent after the last fault are required.
        accepted_counts = [
            report["stimuli"]
            for report in filter_counting_reports(history.reports[dev_eui])
            if last_fault_time < report["posted_at"] <= report["accepted_at"] < reads[0]["sent_at"]
        ]
        minimum = add_counts([] if history.interruptions[dev_eui] else accepted_counts[-1:])
        maximum = add_counts(
            report["stimuli"]
            for reports in history.list_selected_reports(dev_eui)
            for report in filter_counting_reports(reports)[-1:]
        )
        totals = add_counts(map(get_counts, reads))
        is_met = all(low <= total <= high for low, total, high in zip(minimum, totals, maximum, strict=True))
        yield is_met, f"collar {dev_eui}: {minimum=} {totals=} {maximum=}"


def check_unreported_stimuli(history):
    """P9: a collar that has sent no counts has null counts and unknown time, never 0."""
    for read in history.records["stimuli"]:
        has_reported = any(
            report["posted_at"] <= read["time"]
            for dev_eui in history.list_selected_collars(read["dev_eui"])
            for report in filter_counting_reports(history.reports[dev_eui])
        )
        if read["total"] and not has_reported:
            is_met = all(
                (each["cue_count"], each["pulse_count"], each["is_reported"]) == (None, None, False)
                for each in (read["total"], *read["items"])
            )
            yield is_met and (read["total"]["unknown_s"] > 0 or not read["is_final"]), read
