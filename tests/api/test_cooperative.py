"""Searching all ranches, and following all their events."""

import asyncio
import json
import re
from datetime import UTC, datetime

import pytest

from cuesta.client.api import CuestaClient
from cuesta.schema.collars import CollarReplacement, CollarUpdate
from cuesta.schema.cooperative import EventSelection
from cuesta.storage.ranches.event_log import NewEvent, append_events
from tests.support.api import (
    ADMIN_TOKEN,
    allocate_dev_euis,
    assert_problem,
    expect_refusal,
    join_by_invitation,
)


@pytest.fixture
async def observer(server):
    async with CuestaClient(
        server.url, (await join_by_invitation(server, None, "observer"))["token"]
    ) as client:
        yield client


@pytest.fixture
async def stream_end(server):
    events = (await server.send_request("GET", "/v1/events?order=newest&limit=1")).json["items"]
    return events[0]["stream_sequence"] if events else 0


async def append_event(ranch, event_type="animal_outside", dev_eui=None, age_s=0):
    event = NewEvent(ranch.id, event_type, ranch.now - age_s, dev_eui or ranch.dev_euis[0])
    async with ranch.database.write() as connection:
        await append_events(connection, [event])


async def test_an_ear_tag_or_a_dev_eui_is_found_as_people_type_it(observer, ranch, other_ranch):
    async def search(text):
        return [(each.ranch_id, each.is_retired) for each in (await observer.search_collars(text)).items]

    await ranch.client.update_collar(ranch.dev_euis[0], CollarUpdate(animal_id="Ñata (71) b"))
    await other_ranch.client.update_collar(other_ranch.dev_euis[0], CollarUpdate(animal_id="Ñata (71)"))
    await other_ranch.client.retire_collar(other_ranch.dev_euis[0])
    assert await search("ñATA(7 1)") == [(other_ranch.id, True), (ranch.id, False)]
    assert await search(bytes.fromhex(ranch.dev_euis[1]).hex(":")) == [(ranch.id, False)]
    assert await search(".*") == await search("\\") == await search(":") == []
    assert (await observer.search_collars("nz-", 2)).has_more


async def test_search_ignores_punctuation_and_finds_former_ear_tags(observer, ranch):
    async def search(text):
        return [(match.animal_id, match.is_former) for match in (await observer.search_collars(text)).items]

    for ear_tag in ("QX-9101", "QX-9102", "qx-9102", "QX/91.03"):
        await ranch.client.update_collar(ranch.dev_euis[0], CollarUpdate(animal_id=ear_tag))
    assert await search("QX9103") == await search("qx-91-03") == [("QX/91.03", False)]
    assert await search("QX9101") == [("QX-9101", True)]
    assert await search("qx910") == [("QX/91.03", False), ("QX-9101", True), ("qx-9102", True)]
    assert [collar.animal_id async for collar in ranch.client.list_collars(search="qx9103")] == ["QX/91.03"]


async def test_events_are_filtered_by_type_ranch_and_time(observer, stream_end, ranch, other_ranch):
    async def list_types(**fields):
        return [event.type async for event in observer.list_events(EventSelection(**fields), stream_end)]

    await append_event(ranch, "battery_low", age_s=7200)
    await append_event(ranch, "collar_silent")
    assert len(await list_types()) == 2
    await append_event(other_ranch)
    hour_ago = datetime.fromtimestamp(ranch.now - 3600, UTC)
    assert await list_types(type=["animal_outside", "battery_low"]) == ["battery_low", "animal_outside"]
    assert await list_types(since=hour_ago, ranch_id=ranch.id) == ["collar_silent"]
    assert await list_types(until=hour_ago) == ["battery_low"]
    with expect_refusal(404, "not_found"):
        await list_types(ranch_id="misspelled")


async def test_the_events_of_an_animal_follow_it_from_collar_to_collar(observer, ranch):
    old_dev_eui = ranch.dev_euis[0]
    [new_dev_eui] = allocate_dev_euis(1)
    await append_event(ranch, "battery_low")
    await ranch.client.update_collar(old_dev_eui, CollarUpdate(animal_id="ES 0810 77"))
    await append_event(ranch, "collar_silent")
    await ranch.client.replace_collar(old_dev_eui, CollarReplacement(dev_eui=new_dev_eui))
    await append_event(ranch, dev_eui=new_dev_eui)
    for animal, expected in [
        ("es081077", ["collar_silent", "animal_outside"]),
        (old_dev_eui.lower(), ["battery_low", "collar_silent"]),
    ]:
        assert [event.type async for event in observer.list_events(EventSelection(animal=animal))] == expected


async def test_the_stream_does_not_skip_an_event_that_commits_late(server, stream_end, ranch, other_ranch):
    builder = server.http_client.get(f"{server.url}/v1/events/stream?type=animal_outside")
    builder = builder.bearer_auth(ADMIN_TOKEN).header("Last-Event-ID", str(stream_end))
    async with builder.streamed_read_buffer_limit(0).build_streamed() as response, asyncio.timeout(25):

        async def read_ranch_id():
            text = ""
            while not (message := re.search(r"data: (.*)\nid: \d+\n", text)):
                text += bytes(await response.body_reader.read_chunk()).decode()
            return json.loads(message[1])["ranch_id"]

        async with ranch.database.write() as connection:
            await append_events(connection, [NewEvent(ranch.id, "animal_outside", ranch.now)])
            await append_event(other_ranch, "battery_low")
            await append_event(other_ranch)
            assert await read_ranch_id() == other_ranch.id
        assert await read_ranch_id() == ranch.id


async def test_pages_of_the_newest_events_continue_with_older_ones(server, ranch):
    for _ in range(3):
        await append_event(ranch)
    path = f"/v1/events?order=newest&limit=2&ranch_id={ranch.id}"
    first = (await server.send_request("GET", path)).json
    second = (await server.send_request("GET", f"{path}&cursor={first['next_cursor']}")).json
    assert [event["sequence"] for event in first["items"] + second["items"]] == [3, 2, 1]


async def test_adding_a_ranch_does_not_rename_an_existing_one(server, ranch):
    reply = await server.send_request("PUT", f"/v1/ranches/{ranch.id}?create_only=true", {"name": "New"})
    assert_problem(reply, 409, "ranch_exists")
    assert (await ranch.client.get_ranch()).name == "La Loma"


async def test_only_a_manager_creates_a_ranch(server):
    for role, expected_status in [("operator", 404), ("manager", 201)]:
        token = (await join_by_invitation(server, None, role))["token"]
        assert (
            await server.send_request("PUT", "/v1/ranches/by-staff", {}, token=token)
        ).status == expected_status


async def test_commands_show_the_dawn_an_animal_and_its_events(server, ranch, run_command):
    await run_command(f"login --url {server.url} --token {ADMIN_TOKEN}")
    await ranch.move_herd()
    await append_event(ranch)
    assert re.search(rf"{ranch.id} +3/3 ", await run_command("cooperative dawn"))
    assert re.search(
        rf"NZ-0 .* {ranch.id} +heifers", await run_command(f"cooperative find {ranch.dev_euis[0]}")
    )
    assert "no ear tag" in await run_command("cooperative find nobody", 1)
    assert f"{ranch.id}  animal_outside  NZ-0" in await run_command(
        "cooperative events --type animal_outside"
    )
    assert "animal_outside" in await run_command("cooperative events --type escape", 2)


async def test_a_search_with_many_candidates_finds_the_whole_tag_and_rare_matches(server, ranch):
    """The letter ñ is not in the index, so each of these collars is a candidate for `ñ77`."""
    tags = [*(f"X-77{index:04}" for index in range(1100)), "77", "Ñ-77"]
    collars = [
        {"dev_eui": dev_eui, "herd_id": "many", "animal_id": tag}
        for dev_eui, tag in zip(allocate_dev_euis(len(tags)), tags, strict=True)
    ]
    for part in (collars[:-2], collars[-2:]):
        assert (await ranch.send_request("POST", "/collars", {"collars": part})).status < 300
    reply = await server.send_request("GET", "/v1/collars?search=77&limit=2")
    assert reply.json["items"][0]["animal_id"] == "77" and reply.json["has_more"]
    reply = await server.send_request("GET", "/v1/collars?search=ñ77&limit=2")
    assert [each["animal_id"] for each in reply.json["items"]] == ["Ñ-77"] and not reply.json["has_more"]
