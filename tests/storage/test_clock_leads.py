"""A clock that steps back changes only the records that it made while it was ahead."""

import pytest

from cuesta.domain.clock_leads import ClockLead, ClockSegment, find_clock_lead
from cuesta.reports.trackers import correct_order_times
from cuesta.storage.escapes.clock_corrections import rewind_ranch
from cuesta.storage.registration.registration import retire_collar
from tests.storage.test_retired_reports import list_escapes, start_collar
from tests.support.storage import COW_1

LEAD_S = 7200


@pytest.mark.parametrize(
    ("offsets_and_durations_s", "offset_s", "expected"),
    [
        ([(0, 10), (LEAD_S, 60)], 0, ClockLead(LEAD_S + 5, LEAD_S)),
        ([(-LEAD_S, 10), (0, 90_000), (LEAD_S, 9000)], 0, ClockLead(LEAD_S + 90_005, LEAD_S)),
        ([(0, 60)], -LEAD_S, None),
        ([(0, 60), (-LEAD_S, 8), (0, 8)], -LEAD_S, None),
        ([(-LEAD_S, 60), (0, 90_000)], -LEAD_S, None),
    ],
)
def test_a_clock_was_ahead_only_if_it_returns_to_its_usual_offset(
    offsets_and_durations_s, offset_s, expected
):
    segments, time = [], 0
    for each_offset_s, duration_s in offsets_and_durations_s:
        segments.append(ClockSegment(each_offset_s, time, time := time + duration_s))
    assert find_clock_lead(segments, offset_s) == expected


async def step_clock_back(collar, lead):
    ranch = collar.ranch
    ranch.now -= LEAD_S - 10
    await rewind_ranch(ranch.database, ranch.id, ranch.now, lead, correct_order_times)
    await collar.start_node()


async def test_records_from_before_the_step_forward_show_that_the_present_is_wrong(ranch):
    collar = await start_collar(ranch)
    await collar.send_reports("not_entered", count=2)
    await collar.send_reports()
    await ranch.run(retire_collar, COW_1)
    query = "SELECT started_at, ended_at FROM periods UNION ALL SELECT started_at, ended_at FROM incidents"
    expected = set(await ranch.database.fetch(query))
    await rewind_ranch(
        ranch.database, ranch.id, ranch.now - LEAD_S, ClockLead(ranch.now + 10, LEAD_S), correct_order_times
    )
    assert set(await ranch.database.fetch(query)) == expected


@pytest.mark.parametrize("server_clock_error_s", [0, -LEAD_S])
@pytest.mark.parametrize("containment", ["contained", "escaped"])
async def test_an_escape_has_its_true_times_after_a_lead(ranch, containment, server_clock_error_s):
    collar = await start_collar(ranch)
    ranch.now += LEAD_S
    lead = ClockLead(ranch.now, LEAD_S)
    collar.clock_error_s = server_clock_error_s
    await collar.send_reports(containment, count=2)
    first_times = {"escaped": ranch.now - LEAD_S - 30}
    await step_clock_back(collar, lead)
    collar.clock_error_s = 0
    await collar.send_reports("escaped", count=2)
    first_times["contained"] = ranch.now - 30
    [uplink] = await collar.send_reports()
    if (await collar.get_status()).containment == "escaped":
        await collar.prove_return()
    [escape] = await list_escapes(collar)
    assert (escape.started_at, escape.ended_at) == pytest.approx(
        (first_times[containment], uplink.received_at), abs=0.01
    )
    assert await collar.list_incidents() == [escape]


async def test_an_escape_has_its_true_time_after_a_restart_has_corrected_the_clock(ranch):
    collar = await start_collar(ranch)
    await collar.send_reports(after_s=LEAD_S)
    await step_clock_back(collar, None)
    [uplink] = await collar.send_reports("escaped")
    [escape] = await list_escapes(collar)
    assert (escape.started_at, escape.is_uncertain) == (uplink.received_at, True)


async def test_the_reports_of_a_lead_that_outlasted_its_size_keep_their_order(ranch):
    collar = await start_collar(ranch)
    lead = ClockLead(ranch.now + LEAD_S, LEAD_S)
    ranch.now += 3 * LEAD_S
    await collar.send_reports("escaped")
    await collar.send_reports()
    collar.session_id, collar.frame_counter = "rejoined", 0
    await collar.send_reports("escaped", count=2)
    await step_clock_back(collar, lead)
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 2)
    assert all(each.is_uncertain for each in await list_escapes(collar))
