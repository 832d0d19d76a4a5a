"""Every reported escape raises one event before its webhook succeeds, and shows until a return."""

from itertools import pairwise
from operator import attrgetter

from cuesta.checker.containment.land import compute_distance_m
from cuesta.checker.model.comparison import MismatchError, require_equal
from cuesta.protocol.fence import convert_to_degrees

_MAX_REPLAY_DURATION_S = 540  # A live uplink interrupts a longer replay.


async def check_accepted_uplink(world, ranch, name, uplink, is_duplicate):
    device = world.devices[name]
    report = uplink.report
    if name not in ranch.model.collars or not report.containment:
        return
    if device.has_mistyped_key and report.escape_count is not None:
        return  # docs/reference/reports.md: a report of protocol 3 with a wrong tag changes no status.
    is_pruned = uplink.sent_s + min(0, uplink.clock_error_s) <= world.prune_cutoff_s
    if report.containment == "escaped" and (is_pruned or uplink.sent_s <= world.restored_s):
        await world.reset_reports(ranch, [name])  # The record by which to recognize this replay may be gone.
        return
    if report.containment == "escaped" and _may_be_carried(world, ranch, name, uplink):
        await world.reset_reports(ranch, [name])
        return
    previous_count = device.reports.min_escape_count
    device.reports.record_acceptance(report.run_number, report.containment, report.escape_count)
    is_superseded = any(
        later.report.run_number > report.run_number and _is_decisive(later.report)
        for later in device.delivered_uplinks
    )
    if not (is_superseded or is_duplicate):
        if _is_decisive(report):
            device.is_reported_escaped = report.containment == "escaped"
        elif report.escape_count and not device.is_reported_escaped:
            device.is_reported_escaped = None  # The odd count can be from before a reuse or the first report.
    if report.containment == "escaped":
        is_new = device.reports.min_escape_count > previous_count
        await _check_events(world, ranch, name, uplink, is_new)
    if device.is_reported_escaped:
        collar = await world.require_success(ranch, "GET", f"/collars/{name}")
        require_equal("containment after an escape", name, collar["containment"], "escaped")


def _is_decisive(report):
    """Without an enforced fence, only an even escape count shows that no escape is in progress."""
    has_even_count = report.escape_count is not None and report.escape_count % 2 == 0
    return has_even_count or report.containment != "not_entered"


def _may_be_carried(world, ranch, name, uplink):
    """docs/reference/time.md#escapes: a reused collar raises no escape from its former fence."""
    device = world.devices[name]
    if uplink.sent_s < device.reused_s or uplink.report.confirmed_version > device.former_version:
        return False
    has_reported_inside = any(
        device.reused_s < each.sent_s <= uplink.sent_s and each.report.containment == "contained"
        for each in device.delivered_uplinks
    )
    position = convert_to_degrees(uplink.position)
    return not has_reported_inside and any(
        compute_distance_m(position, world.shapes[shape]) == 0 for shape in ranch.model.get_due_fence(name)
    )


async def _count_uncertain_escapes(world, ranch, name):
    start, end = map(ranch.translator.format_time, (0, world.now_s))
    proof = await world.require_success(ranch, "GET", "/proof", dev_eui=name, start=start, end=end)
    return sum(each.get("is_uncertain", False) for each in proof["statement"]["incidents"])


def _count_possible_returns(world, device):
    """Count the gaps in a run of escaped reports at which the manual states a further event."""
    uplinks = [each for each in device.delivered_uplinks if each.sent_s > world.restored_s]
    count = 0
    for index, uplink in enumerate(uplinks):
        if uplink.report.containment != "escaped":
            continue
        known_uplinks = uplinks[: index + 1]
        run = (each for each in known_uplinks if each.report.containment == "escaped")
        run = (each for each in run if each.report.run_number == uplink.report.run_number)
        count += any(
            _has_lost_storage(device, *pair) or _may_enclose_lost_return(world, known_uplinks, *pair)
            for pair in pairwise(sorted(run, key=attrgetter("sent_s")))
            if uplink in pair
        )
    return count


def _has_lost_storage(device, earlier, later):
    """The collar enforces its reissued fence only once the animal has entered, so the animal did return."""
    return any(
        earlier.sent_s <= time_s <= later.sent_s for time_s, version in device.enforcements if not version
    )


def _may_enclose_lost_return(world, known_uplinks, earlier, later):
    """Return whether `earlier` can be the replay of an escape that the restore has lost with its return.

    tests/storage/test_undecidable_order.py has both histories.
    """
    is_live = (
        world.has_uplink_orders
        or earlier.sent_s - known_uplinks[0].sent_s > _MAX_REPLAY_DURATION_S
        or max(earlier.report.confirmed_version, earlier.report.stored_version) > world.version_floor
    )
    session_number = earlier.frame.session_number
    counters = {
        each.frame.frame_counter for each in known_uplinks if each.frame.session_number == session_number
    }
    return not is_live and (
        later.frame.session_number != session_number
        or not counters.issuperset(range(earlier.frame.frame_counter, later.frame.frame_counter))
    )


async def _check_events(world, ranch, name, uplink, is_new):
    device = world.devices[name]
    events = await world.list_events(ranch)
    count = sum(
        event["type"] == "animal_outside" and event["dev_eui"] == name
        for event in events
        if event["sequence"] > device.event_sequence
    )
    if not device.reports.min_escape_count <= count + device.may_continue_escape:
        raise MismatchError("escape without an event", f"{name} reported it at {uplink.sent_s} s")
    # Reports of different sessions are ordered by their timestamps.
    has_clock_stepped = len({each.clock_error_s for each in device.delivered_uplinks}) > 1
    has_rejoined = uplink.frame.session_number > 0
    excess_count = count - device.reports.max_escape_count
    if excess_count > 0:
        world.counts["reports of an escape with a further event"] += 1
        max_count = (
            excess_count if has_clock_stepped and has_rejoined else _count_possible_returns(world, device)
        )
        excess_count -= min(max_count, await _count_uncertain_escapes(world, ranch, name))
    if excess_count > 0:
        raise MismatchError("two events for one escape", f"{name} reported it at {uplink.sent_s} s")
    if is_new:
        world.counts["escapes"] += 1
        if not uplink.clock_error_s:
            ranch.escapes.append((name, uplink.sent_s))
