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


def check_final_stimuli(history):
    """P9: the final totals have every accepted count, and the ranches of a collar count nothing twice."""
    last_fault_time = max((each["time"] for each in history.records["fault_end"]), default=0)
    for dev_eui, reads in history.group_final_reads("stimuli").items():
        reports = [each for each in history.reports[dev_eui] if each["has_stimuli"]]
        # A crash can lose counts, so only those that were accepted after the last fault are required.
        accepted_counts = [
            each["stimuli"]
            for each in reports
            if last_fault_time < each["posted_at"] and each["accepted_at"] < reads[0]["sent_at"]
        ]
        if reports:
            minimum = (
                accepted_counts[-1] if accepted_counts and not history.interruptions[dev_eui] else [0, 0]
            )
            totals = [sum(each) for each in zip([0, 0], *filter(None, map(get_counts, reads)), strict=True)]
            bounds = zip(minimum, totals, reports[-1]["stimuli"], strict=True)
            is_met = all(low <= total <= high for low, total, high in bounds)
            yield is_met, f"collar {dev_eui}: {minimum=} {totals=} own={reports[-1]['stimuli']}"


def check_unreported_stimuli(history):
    """P9: a collar that has sent no counts has null counts and unknown time, never 0."""
    for read in history.records["stimuli"]:
        reports = history.reports[read["dev_eui"]]
        if read["total"] and not any(
            each["has_stimuli"] and each["posted_at"] <= read["time"] for each in reports
        ):
            is_met = all(
                (each["cue_count"], each["pulse_count"], each["is_reported"]) == (None, None, False)
                for each in (read["total"], *read["items"])
            )
            yield is_met and (read["total"]["unknown_s"] > 0 or not read["is_final"]), read
