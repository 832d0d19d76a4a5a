"""Which cues and pulses each animal, herd and day has, and the alerts about them."""

import asyncio
import itertools
from collections import Counter
from datetime import date, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from cuesta.api import welfare
from cuesta.domain.clock_leads import ClockLead
from cuesta.domain.stimuli import apply_reading
from cuesta.protocol.report import Containment, HandoverState
from cuesta.reports.trackers import correct_order_times
from cuesta.schema.collars import CollarReplacement, CollarTransfer, CollarUpdate
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.escapes.clock_corrections import rewind_ranch
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.welfare import writing
from cuesta.storage.welfare.writing import write_stimuli
from tests.support.api import HERD_ID, allocate_dev_euis, assert_problem, collect_items, expect_refusal
from tests.support.welfare import build_protocol_3_fields, read_csv, report_stimuli

HOUR_S = 3600
TIME_ZONE = ZoneInfo("Pacific/Auckland")
FIRST_DAY = date(datetime.now(TIME_ZONE).year + 1, 6, 1)  # No clock changes in June.


def set_time(ranch, day_index, hour):
    midnight = datetime.combine(FIRST_DAY + timedelta(days=day_index), datetime.min.time(), TIME_ZONE)
    ranch.set_time(midnight + timedelta(hours=hour))


async def report_at(ranch, dev_eui, day_index, hour, cue_count, pulse_count):
    set_time(ranch, day_index, hour)
    return await report_stimuli(ranch, dev_eui, cue_count, pulse_count)


async def list_days(ranch, name):
    """Return the cues, the pulses and the unknown hours of each day from `FIRST_DAY` on."""
    record = await ranch.client.welfare.get_stimuli(FIRST_DAY, animal=name)
    return [(day.cue_count, day.pulse_count, round(day.unknown_s / HOUR_S)) for day in record.items]


async def list_events(ranch, event_type):
    return [event for event in await collect_items(ranch.client.list_events()) if event.type == event_type]


async def test_a_rise_belongs_to_the_day_of_its_report_and_a_gap_is_unknown(ranch):
    cow = ranch.dev_euis[0]
    for values in (-1, 23, 0, 0), (0, 8, 0, 0), (0, 20, 7, 2), (2, 6, 12, 3), (4, 12, 12, 3):
        await report_at(ranch, cow, *values)
    set_time(ranch, 4, 15)
    assert await list_days(ranch, cow) == [(7, 2, 4), (None, None, 24), (5, 1, 0), (0, 0, 0), (0, 0, 3)]
    record = await ranch.client.welfare.get_stimuli(FIRST_DAY, animal="nz-0")
    assert (record.total.cue_count, record.total.pulse_count) == (12, 3)
    assert record.items[2].counted_from == record.items[0].counted_until
    assert [day.is_reported for day in record.items] == [True] * 5


async def test_repeated_reordered_and_concurrent_readings_count_once(ranch):
    cow = ranch.dev_euis[0]
    readings = [await report_at(ranch, cow, 0, hour, 3 * hour, hour // 2) for hour in range(6)]
    await write_stimuli(ranch.database, {ranch.id: readings[::-1]})
    latest = type(readings[0])(cow, readings[-1].report_number + 1, ranch.now, 20, 4)
    await asyncio.gather(*(write_stimuli(ranch.database, {ranch.id: [latest, *readings]}) for _ in range(4)))
    assert await list_days(ranch, cow) == [(20, 4, 0)]


async def test_counters_wrap_and_a_reset_leaves_its_time_unknown(ranch):
    cow = ranch.dev_euis[0]
    # The first counts are too high for this animal.
    for values in (0, 0, 2**18 - 2, 2**14 - 1), (0, 2, 300, 100), (0, 5, 1, 0), (0, 6, 3, 1):
        await report_at(ranch, cow, *values)
    assert await list_days(ranch, cow) == [(304, 102, 3)]


async def test_an_older_collar_is_not_reported_and_never_zero(ranch):
    older, upgraded, _ = ranch.dev_euis
    await report_at(ranch, upgraded, 1, 6, 0, 0)
    await ranch.report_contact(older)
    record = await ranch.client.welfare.get_stimuli(FIRST_DAY, animal=older)
    assert {(each.cue_count, each.is_reported) for each in [*record.items, record.total]} == {(None, False)}
    days = (await ranch.client.welfare.get_stimuli(FIRST_DAY, herd_id=HERD_ID)).items
    counts = [(day.pulse_count, day.is_reported, day.counted_animal_count, day.animal_count) for day in days]
    assert counts == [(None, False, 0, 3), (0, True, 1, 3)]


async def test_the_time_of_a_rollback_to_older_firmware_is_not_zero(ranch):
    cow = ranch.dev_euis[0]
    await report_at(ranch, cow, 0, 0, 0, 0)
    fields = build_protocol_3_fields()
    await ranch.report_contact(cow, **fields)
    set_time(ranch, 1, 0)
    await ranch.report_contact(cow, report_number=fields["report_number"])
    await report_at(ranch, cow, 2, 1, 0, 0)
    await report_at(ranch, cow, 2, 3, 0, 0)
    assert await list_days(ranch, cow) == [(0, 0, 24), (None, None, 24), (0, 0, 1)]


async def test_an_animal_keeps_its_counts_across_collars_and_each_herd_has_its_part(ranch):
    former, (spare,) = ranch.dev_euis[0], allocate_dev_euis(1)
    await report_at(ranch, former, 0, 0, 0, 0)
    await report_at(ranch, former, 0, 4, 10, 2)
    set_time(ranch, 0, 6)
    await ranch.client.replace_collar(former, CollarReplacement(dev_eui=spare))
    await report_at(ranch, former, 0, 7, 99, 9)  # It is no longer on the animal.
    await report_at(ranch, spare, 0, 7, 1, 0)
    await report_at(ranch, spare, 0, 8, 4, 1)
    await ranch.client.update_collar(spare, CollarUpdate(herd_id="steers"))
    await report_at(ranch, spare, 0, 12, 9, 4)
    assert await list_days(ranch, "NZ-0") == [(19, 6, 3)]
    for herd_id, expected in (HERD_ID, (14, 3)), ("steers", (5, 3)), (None, (19, 6)):
        record = await ranch.client.welfare.get_stimuli(FIRST_DAY, herd_id=herd_id)
        assert (record.total.cue_count, record.total.pulse_count) == expected
        first = record.animals[0]
        assert (first.animal_id, first.dev_eui, first.cue_count, first.pulse_count) == (
            "NZ-0",
            spare,
            *expected,
        )


async def test_a_reading_needs_only_the_periods_since_the_previous_one(ranch, monkeypatch):
    cow, period_counts = ranch.dev_euis[0], []

    def record_periods(counters, reading, wearings, time_zone):
        period_counts.append(len(wearings))
        return apply_reading(counters, reading, wearings, time_zone)

    monkeypatch.setattr(writing, "apply_reading", record_periods)
    await report_at(ranch, cow, 0, 0, 0, 0)
    for hour in range(1, 5):
        set_time(ranch, 0, hour)
        await ranch.client.update_collar(cow, CollarUpdate(herd_id=f"herd-{hour}"))
    await report_at(ranch, cow, 0, 6, 0, 0)
    await report_at(ranch, cow, 0, 8, 5, 1)
    assert period_counts == [1, 5, 1]
    assert await list_days(ranch, cow) == [(5, 1, 0)]


async def test_a_reused_collar_gives_its_next_animal_none_of_the_former_ones_stimuli(ranch, other_ranch):
    collar = ranch.dev_euis[0]
    await report_at(ranch, collar, 0, 0, 5, 1)
    set_time(ranch, 0, 1)
    await ranch.client.update_collar(collar, CollarUpdate(animal_id="NZ-9", is_same_animal=False))
    await report_at(ranch, collar, 0, 2, 8, 3)
    await report_at(ranch, collar, 0, 3, 9, 3)
    assert (await list_days(ranch, "NZ-0"), await list_days(ranch, "NZ-9")) == ([(5, 1, 1)], [(1, 0, 1)])
    for each in ranch, other_ranch:
        set_time(each, 0, 4)
    await ranch.admin.transfer_collar(collar, CollarTransfer(ranch_id=other_ranch.id, herd_id=HERD_ID))
    await report_at(other_ranch, collar, 0, 5, 9, 3)
    await report_at(other_ranch, collar, 0, 6, 11, 4)
    await report_at(ranch, collar, 0, 6, 50, 20)  # The former ranch's owner has not learned of the transfer.
    assert (await list_days(ranch, "NZ-9"), await list_days(other_ranch, collar)) == (
        [(1, 0, 1)],
        [(2, 1, 0)],
    )


async def test_a_change_of_time_zone_loses_no_count(ranch):
    await report_stimuli(ranch, ranch.dev_euis[0], 4, 1)
    await ranch.admin.put_ranch(RanchRequest(name="La Loma", time_zone="Pacific/Pago_Pago"))
    record = await ranch.client.welfare.get_stimuli(date(2020, 1, 1), date(2099, 1, 1))
    assert (record.total.cue_count, record.total.pulse_count) == (4, 1)


async def test_many_pulses_raise_one_event_for_each_animal_and_day(ranch):
    former, (spare,) = ranch.dev_euis[0], allocate_dev_euis(1)
    await report_at(ranch, former, 0, 1, 20, 9)
    await report_at(ranch, former, 1, 1, 40, 15)
    assert await list_events(ranch, "many_pulses") == []
    await ranch.client.replace_collar(former, CollarReplacement(dev_eui=spare))
    for hour, pulse_count in (2, 5), (3, 8):
        await write_stimuli(
            ranch.database, {ranch.id: [await report_at(ranch, spare, 1, hour, 9, pulse_count)]}
        )
    [event] = await list_events(ranch, "many_pulses")
    expected_details = {"pulse_count": 11, "date": str(FIRST_DAY + timedelta(days=1))}
    assert (event.dev_eui, event.animal_id, event.details) == (spare, "NZ-0", expected_details)


@pytest.mark.parametrize(
    ("state", "event_type"),
    [("is_pulse_limit_reached", "pulse_limit_reached"), ("is_motionless", "animal_motionless")],
)
async def test_a_state_raises_one_event_each_time_that_it_begins(ranch, state, event_type):
    cow, edit = ranch.dev_euis[0], await ranch.move_herd()
    await ranch.acknowledge_edit(edit)
    event_counts = []
    for value in False, True, True, None, False, True:
        fields = build_protocol_3_fields(**{state: value}) | {"handover": HandoverState.NONE}
        await ranch.report_contact(
            cow, containment=Containment.CONTAINED, reported_version=edit.version, **fields
        )
        event_counts.append(len(events := await list_events(ranch, event_type)))
        collar, herd = await ranch.client.get_collar(cow), await ranch.client.get_herd(HERD_ID)
        assert getattr(collar, state) == collar.needs_attention == (value is not False)
        assert collar.is_unfenced == herd.unfenced_count == bool(collar.is_pulse_limit_reached)
    assert event_counts == [0, 1, 1, 1, 1, 2]
    assert len(events[0].details["position"]) == 2
    incidents = (await ranch.send_request("GET", f"/proof?dev_eui={cow}")).json["statement"]["incidents"]
    assert [each["kind"] for each in incidents] == ["unfenced"] * collar.is_unfenced


async def test_a_prune_leaves_old_days_unknown_and_later_ones_right(ranch):
    cow = ranch.dev_euis[0]
    await report_stimuli(ranch, cow, 5, 1)
    await prune_history(ranch.database, 0, ranch.now + 1)
    await report_at(ranch, cow, 0, 1, 7, 2)
    total = (await ranch.client.welfare.get_stimuli(date(2020, 1, 1), animal=cow)).total
    assert (total.cue_count, total.pulse_count) == (2, 1)


async def test_days_are_given_as_dates_or_times_and_bad_ones_are_refused(ranch, other_ranch, monkeypatch):
    cow = ranch.dev_euis[0]
    set_time(ranch, 3, 0.5)
    path = f"/collars/{cow}/stimuli?"
    reply = await ranch.send_request(
        "GET", f"{path}from={FIRST_DAY}T13:00:00Z&to={FIRST_DAY.year}-06-03T23:00"
    )
    assert [day["date"][5:] for day in reply.json["items"]] == ["06-02", "06-03"]
    assert len((await ranch.client.welfare.get_stimuli(animal=cow)).items) == 30
    for query in "from=5", "from=2030-13-01", "to=1900-01-01", "from=2030-01-02&to=2030-01-01", "to=":
        assert_problem(await ranch.send_request("GET", path + query), 422, "invalid_request")
    for name in other_ranch.dev_euis[0], "nobody":
        with expect_refusal(404, "not_found"):
            await ranch.client.welfare.get_stimuli(animal=name)
    with expect_refusal(404, "not_found"):
        await ranch.client.welfare.get_stimuli(herd_id="nobody")
    monkeypatch.setattr(welfare, "MAX_EXPORTED_DAY_COUNT", 50)
    with expect_refusal(422, "too_many_days"):
        await ranch.client.welfare.export_stimuli()


async def test_the_commands_show_and_export_the_counts(ranch, run_as_farmer):
    cow = ranch.dev_euis[0]
    await ranch.client.update_collar(cow, CollarUpdate(animal_id="=1+1", is_same_animal=True))
    for values in (-1, 23, 0, 0), (0, 8, 6, 2), (1, 1, 6, 2):
        await report_at(ranch, cow, *values)
    set_time(ranch, 2, 1)
    days = (await run_as_farmer(f"welfare --herd {HERD_ID} --from {FIRST_DAY}")).splitlines()
    assert days[1].split() == [str(FIRST_DAY), "6", "2", "48.0", "1", "of", "3"]
    assert days[3].split()[1] == "unknown"
    animals = (await run_as_farmer("welfare animals --limit 2")).splitlines()
    assert animals[1].split()[:5] == ["=1+1", cow, HERD_ID, "6", "2"]
    assert "not reported" in animals[2] and "more animals" in animals[3]
    await run_as_farmer(f"welfare export out.csv --from {FIRST_DAY}")
    rows = [(row["animal_id"], row["pulse_count"], row["coverage"]) for row in read_csv("out.csv")]
    assert [row[1:] for row in rows if row[0] == "'=1+1"] == [
        ("2", "complete"),
        ("0", "partial"),
        ("", "unknown"),
    ]
    assert {row[1:] for row in rows if row[0] == "NZ-1"} == {("", "not reported")}


@pytest.mark.parametrize(
    ("pulse_counts", "expected"),
    [([6, 3], None), ([6, 3, 1], "learned"), ([6, 5, 4], "learning"), ([6, 2, 5], "not_learning")],
)
async def test_a_herd_is_learning_if_ever_fewer_cues_are_followed_by_a_pulse(ranch, pulse_counts, expected):
    for index, total in enumerate(itertools.accumulate(pulse_counts)):
        await report_at(ranch, ranch.dev_euis[0], index, 12, 10 * (index + 1), total)
    learning = (await ranch.send_request("GET", f"/herds/{HERD_ID}/stimuli")).json["learning"]
    assert (learning and learning["state"]) == expected


async def test_a_signed_proof_can_include_the_counts(ranch, run_as_farmer):
    edit = await ranch.move_herd()
    for values in (0, 12, 6, 2), (1, 12, 9, 3):
        await report_at(ranch, ranch.dev_euis[0], *values)
    await ranch.client.update_collar(ranch.dev_euis[0], CollarUpdate(herd_id="steers"))
    await report_at(ranch, ranch.dev_euis[0], 1, 13, 20, 4)
    for subject, expected in [
        (f"--herd {HERD_ID} --date {FIRST_DAY}", [(None, None), (None, None), (6, 2)]),
        (f"--animal NZ-0 --from {FIRST_DAY}T05:00", [(6, 2), (14, 2)]),
        ("--herd steers", [(11, 1)]),
    ]:
        await run_as_farmer(f"proof export proof.json --stimuli {subject}")
        days = (await run_as_farmer("proof verify proof.json --json"))["statement"]["stimuli"]
        assert Counter((day["cue_count"], day["pulse_count"]) for day in days) == Counter(expected)
    assert "11 cues and 1 pulse" in await run_as_farmer("proof verify proof.json")
    page = await ranch.send_request("GET", f"/proof.html?herd_id={HERD_ID}&stimuli=true&language=es")
    assert "<td>3<td>1" in page.text and "No comunicado" in page.text
    assert (await ranch.send_request("GET", f"/proof?herd_id={HERD_ID}")).json["statement"]["stimuli"] is None
    reply = await ranch.send_request("GET", f"/proof?edit_id={edit.id}&stimuli=true")
    assert_problem(reply, 422, "invalid_request")


async def test_the_counts_of_a_clock_that_was_ahead_return_to_the_present_day(ranch):
    cow = ranch.dev_euis[0]
    for values in (0, 1, 2, 1), (3, 1, 2, 1), (3, 2, 7, 3):
        await report_at(ranch, cow, *values)
    set_time(ranch, 0, 2)
    await rewind_ranch(ranch.database, ranch.id, ranch.now, ClockLead(ranch.now, 0), correct_order_times)
    assert await list_days(ranch, cow) == [(7, 3, 2)]
    set_time(ranch, 1, 5)
    assert await list_days(ranch, cow) == [(7, 3, 24), (None, None, 5)]
