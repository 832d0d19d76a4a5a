"""Rules for the networks of one ranch."""

import math
from collections import defaultdict

from tests.promise_check.checker.history import MAX_FAULT_DELAY_S


def list_network_periods(history):
    """Return (the ranch's network ids, earliest start, latest end) for each step of its moves."""
    network_ids, start, periods = [history.setup["network_id"]], -math.inf, []
    for operation in history.records["network_operation"]:
        periods.append((network_ids, start, operation["time"]))
        added_ids = [operation["body"]["network_id"]] if operation["name"] == "move" else []
        network_ids, start = [network_ids[-1], *added_ids], operation["sent_at"]
    return [*periods, (network_ids, start, math.inf)]


def classify_webhooks(history):
    """Yield each webhook, with whether its network may report in each period that it can have met."""
    periods = list_network_periods(history)
    for webhook in history.records["webhook"]:
        possible_ids = (
            ids for ids, start, end in periods if start <= webhook["time"] and webhook["sent_at"] <= end
        )
        yield webhook, [webhook["network_id"] in network_ids for network_ids in possible_ids]


def check_foreign_webhooks(history):
    """A network's token reports only for its own ranches, and for none that has finished its move away."""
    for webhook, permissions in classify_webhooks(history):
        # A retired collar can be an unknown device, which gets 204. `check_downlink_networks` covers it.
        is_known = history.is_in_service(get_dev_eui(webhook), webhook["sent_at"], webhook["time"])
        if is_known and not any(permissions):
            yield webhook["status"] != 204, webhook


def check_own_webhooks(history):
    """The token of a ranch's network is not refused, nor during a move that of the previous one."""
    for webhook, permissions in classify_webhooks(history):
        if all(permissions):
            yield webhook["status"] not in (401, 403), webhook


def get_dev_eui(webhook):
    return webhook["report_id"].partition("/")[0]


def group_posts(history):
    """Return the webhooks that the ranch can have accepted, by (DevEUI, network id)."""
    posts = defaultdict(list)
    for webhook, permissions in classify_webhooks(history):
        if any(permissions) and webhook["status"] != 403:
            posts[get_dev_eui(webhook), webhook["network_id"]].append(webhook)
    return posts


def check_downlink_networks(history):
    """A collar is answered only through a network of its ranch that has just reported an uplink of it."""
    posts = group_posts(history)
    for read in history.records["other_queue"]:
        is_met = not read["has_downlink"] or any(
            read["time"] - MAX_FAULT_DELAY_S <= each["sent_at"] <= read["time"]
            for each in posts[read["dev_eui"], read["network_id"]]
        )
        yield is_met, read


def check_move_completion(history):
    """`finish-move` refuses until every collar has reported through the new network."""
    moves = [each for each in history.records["network_operation"] if each["name"] == "move"]
    posts = group_posts(history)
    for read in (each for each in history.records["move_read"] if each["is_complete"]):
        move = next(each for each in reversed(moves) if each["time"] <= read["sent_at"])
        for dev_eui in history.setup["members"]:
            if history.is_in_service(dev_eui, read["sent_at"], read["time"]):
                has_moved = any(
                    each["sent_at"] <= read["time"]
                    and (each["time"] >= move["sent_at"] or not each["status"])
                    for each in posts[dev_eui, move["body"]["network_id"]]
                    if each["sent_at"] >= move["sent_at"] - MAX_FAULT_DELAY_S
                )
                yield has_moved, f"collar {dev_eui} at {read['time']}"
