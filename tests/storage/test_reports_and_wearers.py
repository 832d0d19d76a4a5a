"""Delayed reports, and the reports of a collar that has left its animal."""

import pytest
from msgspec import structs

from cuesta.protocol.fence import Fence
from cuesta.protocol.report import Report, decode_report, encode_report
from cuesta.storage.operations.submissions import Submission
from cuesta.storage.ranches.transactions import lock_ranch
from cuesta.storage.registration.registration import retire_collar, update_collar
from cuesta.storage.registration.transfers import transfer_collar
from tests.storage.test_observations import OUTSIDE, CollarDriver
from tests.storage.test_registration import CONSENT
from tests.storage.test_retired_reports import list_escapes, start_collar, start_collar_in_backlog
from tests.support.fences import CENTER, create_paddock
from tests.support.storage import COW_1, RanchDriver


async def start_reused_collar(ranch, clock_error_s=0):
    collar = await start_collar(ranch, clock_error_s)
    ranch.now += 60
    await ranch.run(retire_collar, COW_1)
    await ranch.save("cows", create_paddock(5))
    await ranch.register(cows=[COW_1])
    await collar.start_node()
    return collar


async def test_a_retired_collar_that_its_owner_still_serves_raises_no_escape(ranch):
    collar = await start_collar(ranch)
    await ranch.run(retire_collar, COW_1)
    await collar.send_reports("escaped")
    assert await list_escapes(collar) == []


@pytest.mark.parametrize(
    ("inside_count", "position", "expected_count"), [(0, CENTER, 0), (0, OUTSIDE, 1), (1, CENTER, 1)]
)
async def test_a_reused_collar_raises_no_escape_for_being_carried_to_its_new_animal(
    ranch, inside_count, position, expected_count
):
    collar = await start_reused_collar(ranch)
    await collar.send_reports(count=inside_count)
    await collar.send_reports("escaped", count=2, position=position)
    assert len(await list_escapes(collar)) == expected_count


async def test_an_escape_from_before_a_transfer_stays_in_the_former_ranch(database, ranch):
    collar = await start_collar(ranch)
    uplinks = [collar.build_uplink("escaped") for _ in range(2)]
    new_ranch = await RanchDriver(database, "east").create(heifers=["00000000000000EE"])
    ranch.now = new_ranch.now = transferred_at = ranch.now + 60
    async with database.write() as connection:
        ranches = [await lock_ranch(connection, each.id, ranch.now) for each in (ranch, new_ranch)]
        await transfer_collar(*ranches, Submission("administrator"), COW_1, "heifers", CONSENT)
    collar.reconciler.update_collar(await new_ranch.load_record(COW_1))
    ranch.now += 10
    for uplink in uplinks * 2:
        await collar.deliver_uplink(uplink)

    event = "animal_outside", COW_1, None
    assert [(await each.list_events()).count(event) for each in (ranch, new_ranch)] == [1, 0]
    status = await new_ranch.get_collar(COW_1)
    assert (status.position, status.containment) == (None, None)
    [escape] = await collar.list_incidents()
    assert (escape.started_at, escape.ended_at) == (uplinks[0].received_at, transferred_at)


@pytest.mark.parametrize("arrival_order", [(0, 1, 2), (2, 0, 1), (1, 0, 2)])
async def test_delayed_reports_of_a_walk_give_its_unfenced_period(ranch, arrival_order):
    collar = await start_collar(ranch)
    await collar.confirm_fence()
    uplinks = [collar.build_uplink(name) for name in ("not_entered", "not_entered", "contained")]
    for index in arrival_order * 2:
        await collar.deliver_uplink(uplinks[index])
    [period] = await collar.list_incidents()
    assert period[1:4] == ("unfenced", uplinks[0].received_at, pytest.approx(ranch.now, abs=0.001))
    assert period.is_uncertain


async def test_a_slow_clock_starts_no_walk_before_its_edit(ranch):
    collar = await start_collar(ranch, clock_error_s=-600)
    await collar.confirm_fence()
    await collar.send_reports("not_entered")
    [period] = await collar.list_incidents()
    assert period.started_at == ranch.now


async def test_a_slow_clock_only_delays_the_position_of_a_reused_collar(ranch):
    collar = await start_reused_collar(ranch, clock_error_s=-600)
    await collar.send_reports(count=3, after_s=300)
    assert (await collar.get_status()).position is not None


async def test_a_repeated_report_from_the_former_fence_raises_no_escape(ranch):
    collar = await start_reused_collar(ranch)
    [uplink] = await collar.send_reports("escaped", position=CENTER)
    await collar.confirm_fence()
    await collar.send_reports("escaped")
    await collar.send_reports()
    await collar.deliver_uplink(uplink)
    assert [each.version for each in await list_escapes(collar)] == [collar.version]


async def test_a_slow_clock_gives_no_escape_to_the_former_animal(ranch):
    collar = await start_reused_collar(ranch, clock_error_s=-600)
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)


async def test_an_escape_from_a_fence_that_the_new_animal_may_never_have_entered_is_uncertain(ranch):
    collar = await start_reused_collar(ranch)
    await collar.send_reports("escaped")
    collar.frame_counter += 5
    await collar.send_reports("escaped")
    [escape] = await list_escapes(collar)
    assert escape.is_uncertain


@pytest.mark.parametrize(("position", "expected_count"), [(OUTSIDE, 0), (CENTER, 1)])
async def test_only_the_due_fence_shows_that_a_reused_collar_was_carried(ranch, position, expected_count):
    collar = await start_reused_collar(ranch)
    x, y = OUTSIDE
    await ranch.save("cows", Fence((((x - 99, y - 99), (x + 99, y - 99), (x, y + 99)),)))
    await collar.send_reports("escaped", position=position)
    assert len(await list_escapes(collar)) == expected_count


async def test_a_reused_collar_in_a_herd_without_a_fence_keeps_its_alarm_as_uncertain(ranch):
    """Two histories have this webhook, and only the second is an escape.

    The collar was carried out of its former fence. Or it was fitted inside, and the new animal broke out.
    """
    collar = await start_collar(ranch)
    await ranch.run(retire_collar, COW_1)
    await ranch.register(spares=[COW_1])
    await collar.send_reports("escaped")
    [escape] = await list_escapes(collar)
    assert (await collar.get_escape_state(), escape.is_uncertain) == (("escaped", 1), True)


async def test_an_escape_in_a_constant_backlog_goes_to_the_former_animal(ranch):
    collar = await start_collar_in_backlog(ranch, 600)
    await ranch.run(retire_collar, COW_1)
    await ranch.save("cows", create_paddock(5))
    await ranch.register(cows=[COW_1])
    [uplink] = await collar.send_reports("escaped", position=CENTER)
    [escape] = await list_escapes(collar)
    assert (escape.started_at, escape.is_uncertain) == (uplink.received_at, True)


async def test_a_report_without_a_fix_does_not_restore_an_erased_position(ranch):
    collar = await start_reused_collar(ranch)
    collar.clock_error_s = -60
    uplink = collar.build_uplink()
    collar.clock_error_s = 0
    await collar.deliver_uplink(uplink)
    await collar.send_reports(position=(0, 0))
    assert (await collar.get_status()).position is None


async def test_a_report_without_a_fix_hides_no_escape_of_a_reused_collar(ranch):
    collar = await start_reused_collar(ranch)
    for containment in ("contained", "not_entered"):
        await collar.send_reports(containment)
    x, y = OUTSIDE
    await ranch.save("cows", Fence((((x - 99, y - 99), (x + 99, y - 99), (x, y + 99)),)))
    await collar.send_reports("escaped", position=OUTSIDE)
    assert len(await list_escapes(collar)) == 1


async def start_tagged_collar(ranch):
    await ranch.run(update_collar, COW_1, CONSENT, animal_id="17")
    return await start_collar(ranch)


async def change_ear_tag(ranch, **options):
    ranch.now += 60
    await ranch.run(update_collar, COW_1, CONSENT, animal_id="41", **options)


@pytest.mark.parametrize(("herd_id", "expected"), [("spares", []), ("cows", [True])])
async def test_a_carried_collar_raises_an_escape_only_if_its_ear_tag_can_be_a_correction(
    ranch, herd_id, expected
):
    """In one herd, a correction followed by an escape has the same inputs as a refitting by carrying."""
    collar = await start_tagged_collar(ranch)
    await ranch.save([COW_1], create_paddock(5))
    await change_ear_tag(ranch, herd_id=herd_id)
    await collar.send_reports("escaped", position=CENTER)
    assert [escape.is_uncertain for escape in await list_escapes(collar)] == expected


@pytest.mark.parametrize("herd_id", ["cows", "spares"])
async def test_a_delayed_escape_from_the_due_fence_continues_through_a_change_of_ear_tag(ranch, herd_id):
    collar = await start_tagged_collar(ranch)
    uplink = collar.build_uplink("escaped")
    await change_ear_tag(ranch, herd_id=herd_id)
    await collar.deliver_uplink(uplink)
    assert await collar.get_escape_state() == ("escaped", 1)
    await collar.send_reports("escaped")
    [escape] = await list_escapes(collar)
    assert (await collar.get_escape_state(), escape.is_uncertain) == (("escaped", 1), True)


async def test_an_escape_from_before_a_change_of_ear_tag_goes_to_the_former_animal(ranch):
    collar = await start_tagged_collar(ranch)
    uplink = collar.build_uplink("escaped")
    await ranch.save([COW_1], create_paddock(5))
    await change_ear_tag(ranch, herd_id="spares")
    await collar.deliver_uplink(uplink)
    [escape] = await list_escapes(collar)
    assert (escape.started_at, escape.ended_at) == (uplink.received_at, ranch.now)


@pytest.mark.parametrize(("herd_id", "expected"), [("cows", "escaped"), ("spares", None)])
async def test_another_ear_tag_in_the_same_herd_keeps_the_alarm_as_uncertain(ranch, herd_id, expected):
    collar = await start_tagged_collar(ranch)
    await collar.send_reports("escaped")
    await change_ear_tag(ranch, herd_id=herd_id)
    assert await collar.get_escape_state() == (expected, 1)
    await collar.send_reports()
    [escape] = await list_escapes(collar)
    assert (await collar.get_escape_state(), escape.is_uncertain) == (("contained", 1), bool(expected))


async def test_an_escape_from_the_first_fence_after_a_reuse_is_certain(ranch):
    collar = CollarDriver(ranch)
    await collar.start_node()
    await ranch.run(retire_collar, COW_1)
    await ranch.register(spares=[COW_1])
    await collar.confirm_fence()
    await collar.send_reports("escaped")
    [escape] = await list_escapes(collar)
    assert not escape.is_uncertain


async def test_a_reused_collar_without_a_position_keeps_its_alarm_as_uncertain(ranch):
    """The collar was carried into the due fence, or its new animal broke out. The report shows neither."""
    collar = await start_reused_collar(ranch)
    uplink = collar.build_uplink("escaped", position=CENTER)
    payload = encode_report(Report(active=decode_report(uplink.payload).active))
    await collar.deliver_uplink(structs.replace(uplink, payload=payload))
    assert [escape.is_uncertain for escape in await list_escapes(collar)] == [True]
