"""Rules that compare a ranch's pushed view with its other reads. The rules of status apply to it as well."""

from bisect import bisect_left

from tests.promise_check.checker.rules.status import VERSION_FIELDS


def index_items(items):
    return {item["dev_eui"]: item for item in items}


def list_regressions(earlier_reads, later_reads):
    """Compare each of `later_reads` with the last of `earlier_reads` that had ended when it started."""
    end_times = [read["time"] for read in earlier_reads]
    for later in later_reads:
        if index := bisect_left(end_times, later["sent_at"]):
            earlier_items = index_items(earlier_reads[index - 1]["items"])
            regressions = [
                (item["dev_eui"], name)
                for item in later["items"]
                for name in VERSION_FIELDS
                if item[name] < earlier_items.get(item["dev_eui"], item)[name]
            ]
            yield not regressions, f"read at {later['time']}: {regressions}"


def check_committed_views(history):
    """P3: a view shows only committed versions, so any node's later read has them, even after a failover."""
    records = history.records
    return list_regressions(records["view_collars"], records["collars"] + records["receipt_read"])


def check_current_views(history):
    """A message has every version that a read on any node had shown before its `elapsed_s`."""
    return list_regressions(history.records["collars"], history.records["view_collars"])


def check_view_resumptions(history):
    """API8: any node continues from the last cursor, without a reset."""
    for update in history.records["view_update"]:
        if update["has_cursor"]:
            yield not update["is_reset"], update


def check_final_view(history):
    """API8: after all reconnections, the copy equals the list of collars in every field."""
    for view in history.records["final_view"]:
        copy, (before, after) = index_items(view["items"]), map(index_items, view["lists"])
        yield copy.keys() == after.keys(), f"collars {copy.keys() ^ after.keys()}"
        for dev_eui in copy.keys() & after.keys():
            differences = {
                name: (copy[dev_eui].get(name), value)
                for name, value in after[dev_eui].items()
                if copy[dev_eui].get(name) not in (value, before[dev_eui][name])
            }
            yield not differences, f"collar {dev_eui}: {differences}"
