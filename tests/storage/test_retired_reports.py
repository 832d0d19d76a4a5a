"""Reports that arrive after their collar's retirement, from the webhook's event into the database."""

import pytest

from cuesta.node.commits.late_reports import LateReports
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.registration.registration import retire_collar
from tests.storage.test_observations import CollarDriver
from tests.support.fences import CENTER, create_paddock
from tests.support.storage import COW_1, FLEET_KEY

CLOCK_ERRORS_S = [0, -600, -7200, 600]


async def start_collar(ranch, clock_error_s=0, report_count=2):
    collar = CollarDriver(ranch)
    collar.clock_error_s = clock_error_s
    await collar.start_node()
    await collar.confirm_fence()
    await collar.send_reports(count=report_count)
    return collar


async def retire_cow(ranch):
    ranch.now += 10
    await ranch.run(retire_collar, COW_1)


async def deliver_late_uplinks(ranch, *uplinks, delay_s=60):
    ranch.now += delay_s
    tasks = BackgroundTasks()
    late_reports = LateReports(ranch.database, FLEET_KEY, ranch, tasks)
    for uplink in uplinks:
        await late_reports.record_event(uplink, "default")
    await tasks.aclose()


async def list_escapes(collar):
    escapes = [each for each in await collar.list_incidents() if each.kind == "escaped"]
    _, event_count = await collar.get_escape_state()
    assert event_count == len(escapes)
    return escapes


@pytest.mark.parametrize("report_count", [0, 2])
@pytest.mark.parametrize("position", [(0, 0), (CENTER[0] + 500_000, CENTER[1])])
async def test_an_implausible_fix_is_no_escape(ranch, position, report_count):
    collar = await start_collar(ranch, report_count=report_count)
    uplink = collar.build_uplink("escaped", position)
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, uplink)
    assert await list_escapes(collar) == []


@pytest.mark.parametrize("clock_error_s", CLOCK_ERRORS_S)
async def test_carrying_the_collar_away_is_no_escape(ranch, clock_error_s):
    collar = await start_collar(ranch, clock_error_s)
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, collar.build_uplink("escaped"), delay_s=1)
    assert await list_escapes(collar) == []


@pytest.mark.parametrize("delay_s", [60, 7200])
@pytest.mark.parametrize("clock_error_s", CLOCK_ERRORS_S)
async def test_a_late_escape_ends_at_the_accepted_return(ranch, clock_error_s, delay_s):
    collar = await start_collar(ranch, clock_error_s)
    uplink = collar.build_uplink("escaped")
    await collar.send_reports(count=3)
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, uplink, uplink, delay_s=delay_s)
    [escape] = await list_escapes(collar)
    assert escape.ended_at - escape.started_at == 30


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("clock_error_s", CLOCK_ERRORS_S)
async def test_a_late_escape_ends_at_a_late_return(ranch, clock_error_s, step):
    collar = await start_collar(ranch, clock_error_s)
    uplinks = [collar.build_uplink(name) for name in ("escaped", "escaped", "contained")]
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, *uplinks[::step])
    [escape] = await list_escapes(collar)
    assert escape.ended_at - escape.started_at == 60


@pytest.mark.parametrize(("backlog_s", "is_uncertain"), [(0, False), (600, True)])
async def test_an_escape_that_can_follow_the_retirement_is_uncertain(ranch, backlog_s, is_uncertain):
    collar = await start_collar(ranch, clock_error_s=-backlog_s)
    uplink = collar.build_uplink("escaped")
    ranch.now -= 20 if backlog_s else 0  # Without the backlog's delay, the uplink follows the retirement.
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, uplink)
    [escape] = await list_escapes(collar)
    assert (escape.started_at, escape.is_uncertain) == (uplink.received_at, is_uncertain)


async def test_an_escape_in_a_shrinking_backlog_of_over_an_hour_counts(ranch):
    collar = await start_collar(ranch, clock_error_s=-7200)
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, collar.build_uplink("escaped", after_s=300), delay_s=-200)
    [escape] = await list_escapes(collar)
    assert escape.is_uncertain


async def test_an_escape_after_a_step_of_the_clock_is_uncertain(ranch):
    collar = await start_collar(ranch)
    await retire_cow(ranch)
    collar.clock_error_s = -600
    await deliver_late_uplinks(ranch, collar.build_uplink("escaped"), delay_s=1)
    [escape] = await list_escapes(collar)
    assert escape.is_uncertain


async def start_collar_in_backlog(ranch, backlog_s):
    """A clock that becomes `backlog_s` slow after the fence's delivery gives the same webhooks."""
    collar = await start_collar(ranch)
    ranch.now += backlog_s
    collar.clock_error_s = -backlog_s
    collar.frame_counter += 1
    await collar.send_reports(count=2)
    return collar


@pytest.mark.parametrize("has_owner", [False, True])
@pytest.mark.parametrize("backlog_s", [600, 7200])
async def test_an_escape_in_a_constant_backlog_counts(ranch, backlog_s, has_owner):
    collar = await start_collar_in_backlog(ranch, backlog_s)
    await retire_cow(ranch)
    uplink = collar.build_uplink("escaped")
    await (collar.deliver_uplink(uplink) if has_owner else deliver_late_uplinks(ranch, uplink, delay_s=0))
    [escape] = await list_escapes(collar)
    assert escape.is_uncertain
    if backlog_s < 3600 or not has_owner:  # An owner gives an older timestamp the time of its arrival.
        assert uplink.received_at <= escape.started_at < ranch.now - 30


async def test_a_slow_clock_stays_proven_after_the_delivery_that_showed_it(ranch):
    collar = await start_collar(ranch, clock_error_s=-600)
    collar.version = (await ranch.save([COW_1], create_paddock(2))).version
    await collar.load_record()
    await collar.send_reports(count=5, after_s=300)
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, collar.build_uplink("escaped"), delay_s=0)
    assert await list_escapes(collar) == []


@pytest.mark.parametrize("was_carried", [False, True])
async def test_a_slow_clock_without_proof_and_a_backlog_both_raise_an_uncertain_alert(ranch, was_carried):
    """Both histories have the same webhooks, and only the backlog's escape precedes the retirement."""
    collar = await start_collar(ranch)
    collar.frame_counter += 1
    if was_carried:
        ranch.now += 600
        collar.clock_error_s = -600
    uplinks = [collar.build_uplink(name) for name in ("contained", "contained", "escaped")]
    assert ranch.now - uplinks[-1].received_at == 600 * was_carried
    for uplink in uplinks[:-1]:
        ranch.now = uplink.received_at + 600
        await collar.deliver_uplink(uplink)
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, uplinks[-1], delay_s=20)
    assert [escape.is_uncertain for escape in await list_escapes(collar)] == [True]


@pytest.mark.xfail(strict=True, reason="The proof of a slow clock gives the error's sign and not its size.")
async def test_an_escape_counts_in_a_constant_backlog_behind_a_slow_clock(ranch):
    """The clock is 600 s slow and each webhook is 60 s late, so the escape precedes the retirement."""
    collar = await start_collar(ranch, clock_error_s=-660)
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, collar.build_uplink("escaped"), delay_s=0)
    assert len(await list_escapes(collar)) == 1
