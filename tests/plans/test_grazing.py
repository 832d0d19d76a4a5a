"""Grazing records through every kind of operation. The herd has three collars, and starts in paddock A."""

import random
from collections import Counter
from datetime import datetime

import pytest

from cuesta.storage.maintenance.retention import prune_history
from tests.support.api import HERD_ID, allocate_dev_euis
from tests.support.plans import DAY_S, PADDOCKS, name_fence
from tests.support.shapes import make_polygon, make_rectangle


def convert_to_day(farmer, text):
    return text and round((datetime.fromisoformat(text) - farmer.get_time(0)).total_seconds() / DAY_S, 1)


async def list_records(farmer, *fields, **query):
    return [
        (
            each["paddock_id"],
            convert_to_day(farmer, each["started_at"]),
            convert_to_day(farmer, each["ended_at"]),
            *(pytest.approx(each[name], abs=0.05) if "days" in name else each[name] for name in fields),
        )
        for each in (await farmer.get("/grazing-records", **query))["items"]
    ]


async def get_summary(farmer, **query):
    return {each["paddock_id"]: each for each in (await farmer.get("/grazing-summary", **query))["items"]}


async def move_on_day(farmer, day, paddock, target=HERD_ID, **fields):
    farmer.set_day(day)
    edit = await farmer.move(paddock, target, **fields)
    await farmer.deliver()
    return edit


async def draw_on_day(farmer, day, *bounds, **fields):
    farmer.set_day(day)
    await farmer.post(
        "/edits", {"herd_id": HERD_ID, "geometry": make_polygon(make_rectangle(*bounds))} | fields
    )


async def test_a_rotation_has_its_head_count_stocking_and_rest(farmer):
    await move_on_day(farmer, 2, "B")
    await move_on_day(farmer, 7, "A")
    farmer.set_day(10)
    assert await list_records(farmer, "herd_id", "animal_count", "animal_days_per_ha", "rest_days") == [
        ("A", 0, 2, HERD_ID, 3, 1.5, None),
        ("B", 2, 7, HERD_ID, 3, 3.75, None),
        ("A", 7, None, HERD_ID, 3, 2.25, 5),
    ]
    summary = await get_summary(farmer)
    fields = "period_count", "grazed_days", "animal_days", "animal_count", "rest_days"
    assert [summary["A"][name] for name in fields] == pytest.approx([2, 5, 15, 3, 0], abs=0.05)
    assert [summary["B"][name] for name in fields] == pytest.approx([1, 5, 15, 0, 3], abs=0.05)
    assert [summary["C"][name] for name in fields] == [0, 0, 0, 0, None]
    period = {"from": farmer.get_time(3).isoformat(), "to": farmer.get_time(5).isoformat()}
    assert await list_records(farmer, "animal_days", **period) == [("B", 2, 7, 6)]
    summary = await get_summary(farmer, **period)
    assert (summary["A"]["rest_days"], summary["B"]["animal_count"]) == (pytest.approx(3, abs=0.05), 3)
    assert await list_records(farmer, paddock_id="B", herd_id=HERD_ID) == [("B", 2, 7)]


@pytest.mark.parametrize(
    ("route", "name"), [("records", "herd_id"), ("records", "paddock_id"), ("map", "paddock_id")]
)
async def test_a_filter_with_an_unknown_id_is_refused(farmer, route, name):
    await farmer.get(f"/grazing-{route}", refusal="not_found", **{name: "typo"})


async def test_only_moves_that_became_due_count(farmer):
    await farmer.move("B", day=2)
    cancelled = await farmer.move("C", day=3)
    await farmer.move("D", day=9)
    await farmer.cancel(cancelled)
    farmer.set_day(5)
    assert await list_records(farmer) == [("A", 0, 2), ("B", 2, None)]


@pytest.mark.parametrize("is_delivered", [False, True])
async def test_an_undone_move_counts_only_if_it_reached_a_collar(farmer, is_delivered):
    farmer.set_day(1)
    edit = await farmer.move("B")
    if is_delivered:
        await farmer.deliver(silent=farmer.ranch.dev_euis[1:])
    farmer.set_day(2)
    await farmer.undo(edit)
    farmer.set_day(3)
    expected = [("A", 0, 1), ("B", 1, 2), ("A", 2, None)] if is_delivered else [("A", 0, None)]
    assert await list_records(farmer) == expected


async def test_a_pen_takes_its_animal_out_of_the_paddock(farmer):
    await move_on_day(farmer, 1, "Pen", farmer.ranch.dev_euis[:1], until=farmer.get_time(3).isoformat())
    await move_on_day(farmer, 2, "B")
    farmer.set_day(4)
    assert await list_records(farmer, "animal_count") == [
        ("A", 0, 1, 3),
        ("A", 1, 2, 2),
        ("Pen", 1, 3, 1),
        ("B", 2, 3, 2),
        ("B", 3, None, 3),
    ]


async def test_the_end_of_a_pen_is_no_undo_although_an_undo_removed_the_herds_fence(farmer):
    await farmer.post(f"/herds/{HERD_ID}/undo")
    farmer.set_day(1)
    await farmer.move("Pen", farmer.ranch.dev_euis[:1], until=farmer.get_time(3).isoformat())
    farmer.set_day(4)
    assert await list_records(farmer, paddock_id="Pen") == [("Pen", 1, 3)]


async def test_a_release_ends_the_record_until_it_is_undone(farmer):
    farmer.set_day(1)
    await farmer.post("/release")
    farmer.set_day(3)
    await farmer.post("/release/undo")
    farmer.set_day(4)
    assert await list_records(farmer) == [("A", 0, 1), ("A", 3, None)]
    assert (await farmer.get("/grazing-summary"))["unfenced_animal_days"] == pytest.approx(6, abs=0.05)


async def test_a_transit_counts_for_the_paddock_that_it_leaves(farmer):
    farmer.set_day(1)
    await farmer.move("B", day=2, path="/transit-moves")
    farmer.set_day(3)
    assert await list_records(farmer, "rest_days") == [("A", 0, 2, None), ("B", 2, None, None)]


async def test_the_head_count_follows_collars_and_herds(farmer, neighbour):
    first, second, third = farmer.ranch.dev_euis
    farmer.set_day(1)
    await farmer.post(f"/collars/{first}/replace", {"dev_eui": allocate_dev_euis(1)[0]})
    await farmer.send("PATCH", f"/herds/{HERD_ID}", {"id": "cows"})
    farmer.set_day(2)
    await farmer.post("/herds", {"id": "thin", "dev_euis": [second]})
    for each in farmer, neighbour:
        each.ranch.set_time(farmer.get_time(3))
    await neighbour.move("D")
    path = f"/v1/ranches/{farmer.ranch.id}/collars/{third}/transfer"
    reply = await farmer.ranch.server.send_request(
        "POST", path, {"ranch_id": neighbour.ranch.id, "herd_id": HERD_ID}
    )
    assert reply.status < 300, reply.text
    farmer.set_day(4)
    assert sorted(
        await list_records(farmer, "herd_id", "animal_count"), key=lambda each: (each[3], each[1])
    ) == [
        ("A", 0, 2, "cows", 3),
        ("A", 2, 3, "cows", 2),
        ("A", 3, None, "cows", 1),
        ("A", 2, None, "thin", 1),
    ]
    assert (await list_records(neighbour, "animal_count"))[-1] == ("D", 3, None, 4)


async def test_a_paddock_keeps_its_id_through_redraws_renames_and_its_deletion(farmer):
    await draw_on_day(farmer, 1, 0, 0, 170, 180)
    await draw_on_day(farmer, 2, 300, 0, 350, 200)  # A strip of B.
    await draw_on_day(farmer, 3, 610, 0, 820, 210)
    farmer.set_day(4)
    await farmer.send("PUT", "/paddocks/A", {"name": "Ash", "geometry": PADDOCKS["A"]})
    elsewhere = make_polygon(make_rectangle(0, 900, 100, 1000))
    await farmer.send("PUT", "/paddocks/B", {"name": "B", "geometry": elsewhere})
    await farmer.send("DELETE", "/paddocks/C")
    farmer.set_day(5)
    records = await list_records(farmer, "paddock_name", "animal_days_per_ha")
    assert records == [("A", 0, 2, "Ash", 1.5), ("B", 2, 3, "B", 0.75), ("C", 3, None, "C", 1.5)]
    assert not (await get_summary(farmer))["C"]["is_on_map"]
    await draw_on_day(farmer, 6, 300, 0, 500, 200)
    assert (await list_records(farmer))[-1][0].startswith("drawn-")


async def test_a_fence_that_is_not_on_the_map_gets_an_id_that_does_not_drift(farmer):
    for day in range(1, 5):
        await draw_on_day(farmer, day, 20 * day, 500, 20 * day + 200, 700, paddock_name=f"North {day}")
    farmer.set_day(5)
    _, first, second = await list_records(farmer, "paddock_name", "rest_days")
    assert (first[1:4], second[1:]) == ((1, 4, "North 3"), (4, None, "North 4", 0))
    assert first[0] != second[0]


async def test_a_fence_around_several_paddocks_ends_their_rest(farmer):
    await draw_on_day(farmer, 1, 0, 0, 620, 200)
    await move_on_day(farmer, 4, "D")
    farmer.set_day(6)
    summary = await get_summary(farmer)
    assert [summary[name]["rest_days"] for name in "ABC"] == pytest.approx([2, 2, None], abs=0.05)


async def test_pruning_changes_no_record(farmer):
    await draw_on_day(farmer, 1, 300, 0, 480, 200)
    await farmer.deliver()
    farmer.set_day(2)
    await farmer.send("DELETE", "/paddocks/B")
    await move_on_day(farmer, 4, "Pen", farmer.ranch.dev_euis[:1])
    farmer.set_day(5)
    await farmer.undo(await farmer.move("D"))
    await farmer.deliver()
    farmer.set_day(6)
    await farmer.move("C", day=8, path="/transit-moves")
    for day in range(9, 20):
        await move_on_day(farmer, day, "AD"[day % 2])
    farmer.set_day(20)
    query = {"to": farmer.get_time(19.5).isoformat()}
    expected = [await farmer.get(path, **query) for path in ("/grazing-records", "/grazing-summary")]
    edit_count = 0
    for day in 3, 7, 7, 5, 15.5, 19.5:
        result = await prune_history(farmer.ranch.database, 0, farmer.get_time(day).timestamp())
        edit_count += result.edit_count
        assert [
            await farmer.get(path, **query) for path in ("/grazing-records", "/grazing-summary")
        ] == expected
    assert edit_count > 5


async def apply_random_operation(farmer, generator, day):
    """Many of these requests are refused, which changes nothing."""
    collars = [each["dev_eui"] for each in (await farmer.get("/collars"))["items"]]
    herd_ids = [each["id"] for each in (await farmer.get("/herds"))["items"]]
    herd_id, dev_eui, new_dev_eui = (
        generator.choice(herd_ids),
        generator.choice(collars),
        *allocate_dev_euis(1),
    )
    later = farmer.get_time(day + generator.randint(1, 4)).isoformat()
    edit = {
        "paddock_id": generator.choice(list(PADDOCKS)),
        "scheduled_moves": generator.choice(["keep", "cancel"]),
    }
    regrouping = {"dev_euis": [dev_eui], "confirm_fence_removal": True}
    requests = [
        *[("POST", "/edits", edit | {"herd_id": herd_id})] * 2,
        *[("POST", "/edits", edit | {"herd_id": herd_id, "activate_at": later})] * 2,
        ("POST", "/edits", edit | {"dev_euis": [dev_eui]}),
        ("POST", "/edits", edit | {"dev_euis": [dev_eui], "until": later}),
        ("POST", "/rejoin", {"dev_euis": [dev_eui]}),
        *[("POST", f"/herds/{herd_id}/undo", None)] * 2,
        ("PUT", f"/herds/{herd_id}/plan", {"moves": []}),
        ("POST", "/release", None),
        *[("POST", "/release/undo", None)] * 2,
        ("POST", "/herds", regrouping | {"id": f"herd-{day}"}),
        ("POST", f"/herds/{herd_id}/collars", regrouping),
        ("POST", f"/herds/{herd_id}/merge", {"herd_ids": [generator.choice(herd_ids)]}),
        ("POST", f"/collars/{dev_eui}/replace", {"dev_eui": new_dev_eui}),
        ("POST", "/collars", {"collars": [{"dev_eui": new_dev_eui, "herd_id": herd_id}]}),
        *[("DELETE", f"/collars/{dev_eui}", None)] * (len(collars) > 2),
    ]
    reply = await farmer.ranch.send_request(*generator.choice(requests))
    assert reply.status < 500, reply.text


@pytest.mark.parametrize("seed", range(2))
async def test_the_records_have_each_day_the_fences_that_were_then_due(farmer, seed):
    generator, expected = random.Random(seed), {}
    for day in range(1, 41):
        farmer.set_day(day + 0.1)
        await apply_random_operation(farmer, generator, day)
        await farmer.deliver(round_count=1)
        farmer.set_day(day + 0.5)
        expected[day + 0.5] = counts = Counter()
        for collar in (await farmer.get("/collars"))["items"]:
            current = (await farmer.get(f"/collars/{collar['dev_eui']}/plan"))["current"]
            if name := name_fence(current and current["edit"]):
                counts[name, collar["herd_id"]] += 1
        if day % 13 == 0:
            await prune_history(farmer.ranch.database, generator.uniform(0, 9) * DAY_S, farmer.ranch.now)
    farmer.set_day(41)
    records = await list_records(farmer, "herd_id", "animal_count")
    for day, counts in expected.items():
        shown = [
            ((name, herd_id), count)
            for name, start, end, herd_id, count in records
            if start < day < (end or 99)
        ]
        assert sorted(shown) == sorted(counts.items()), day
