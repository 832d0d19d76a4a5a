"""Rules for the networks of one ranch."""

import math

from tests.promise_check.checker.history import MAX_DOWNLINK_DELAY_S, group_records


def list_network_periods(history):
    """Return (the ranch's network ids, earliest start, latest end) for each step of its moves."""
    network_ids, start, periods = [history.setup["network_id"]], -math.inf, []
    for operation in history.records["network_operation"]:
        periods.append((network_ids, start, operation["time"]))
        added_ids = [operation["body"]["network_id"]] if operation["name"] == "move" else []
        network_ids, start = [network_ids[-1], *added_ids], operation["sent_at"]
    return [*periods, (network_ids, start, math.inf)]


def list_memberships(history):
    """Yield each webhook, with whether its network is the ranch's in each period that it can have met."""
    periods = list_network_periods(history)
    for webhook in history.records["webhook"]:
        possible_ids = (
            ids for ids, start, end in periods if start <= webhook["time"] and webhook["sent_at"] <= end
        )
        yield webhook, [webhook["network_id"] in network_ids for network_ids in possible_ids]


def check_foreign_webhooks(history):
    """A network's token reports only for its own ranches, and for none that has finished its move away."""
    for webhook, memberships in list_memberships(history):
        if not any(memberships):
            yield webhook["status"] != 204, webhook


def check_own_webhooks(history):
    """The token of a ranch's network is not refused, nor during a move that of the previous one."""
    for webhook, memberships in list_memberships(history):
        if all(memberships):
            yield webhook["status"] not in (401, 403), webhook


def list_posts(history, dev_eui, network_id):
    """Return the collar's webhooks through that network, except the refused ones."""
    return [
        each
        for each in history.records["webhook"]
        if each["report_id"].startswith(dev_eui)
        and each["network_id"] == network_id
        and each["status"] != 403
    ]


def check_downlink_networks(history):
    """A collar is answered only through a network that has just reported an uplink of it."""
    for dev_eui, reads in group_records(history.records["other_queue"], "dev_eui").items():
        for read in reads:
            is_met = not read["has_downlink"] or any(
                read["time"] - MAX_DOWNLINK_DELAY_S <= each["sent_at"] <= read["time"]
                for each in list_posts(history, dev_eui, read["network_id"])
            )
            yield is_met, read


def check_move_completion(history):
    """`finish-move` refuses until every collar has reported through the new network."""
    moves = [each for each in history.records["network_operation"] if each["name"] == "move"]
    for read in (each for each in history.records["move_read"] if each["is_complete"]):
        move = next(each for each in reversed(moves) if each["time"] <= read["sent_at"])
        for dev_eui in history.setup["members"]:
            if history.is_in_service(dev_eui, read["sent_at"], read["time"]):
                has_moved = any(
                    each["sent_at"] <= read["time"]
                    and (each["time"] >= move["sent_at"] or not each["status"])
                    for each in list_posts(history, dev_eui, move["body"]["network_id"])
                    if each["sent_at"] >= move["sent_at"] - MAX_DOWNLINK_DELAY_S
                )
                yield has_moved, f"collar {dev_eui} at {read['time']}"
