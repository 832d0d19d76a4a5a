import asyncio
from types import SimpleNamespace

import pytest

from cuesta.api import dawn
from cuesta.api.ranch_delays import find_delay_cause
from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import wait_until
from cuesta.storage.cooperative import overview
from tests.support.api import ADMIN_TOKEN, assert_problem

FAST = SimpleNamespace(is_silent=False, backlog_s=20, pending_collar_count=2)
BUSY = SimpleNamespace(is_silent=False, backlog_s=900, pending_collar_count=2)
DOWN = SimpleNamespace(is_silent=True, backlog_s=None, pending_collar_count=1)
DOWN_AND_UNUSED = SimpleNamespace(is_silent=True, backlog_s=None, pending_collar_count=0)


@pytest.mark.parametrize(
    ("queue_length", "unreachable_count", "gateways", "expected"),
    [
        (0, 0, [DOWN_AND_UNUSED], (None, None)),
        (2, 0, [FAST, DOWN_AND_UNUSED], ("awaiting_reports", None)),
        (4, 1, [FAST, BUSY], ("gateway_backlog", BUSY)),
        (3, 3, [BUSY, DOWN], ("gateway_silent", DOWN)),
        (2, 2, [DOWN_AND_UNUSED], ("gateway_silent", DOWN_AND_UNUSED)),
        (2, 2, [BUSY], ("unreachable_collars", None)),
    ],
)
def test_cause_is_the_worst_obstacle_of_a_waiting_collar(queue_length, unreachable_count, gateways, expected):
    ranch = SimpleNamespace(queue_length=queue_length, unreachable_count=unreachable_count)
    assert find_delay_cause(ranch, gateways) == expected


async def test_dawn_lists_a_ranch_as_waiting_until_its_collars_confirm(ranch):
    async def get_cause():
        async with CuestaClient(ranch.server.url, ADMIN_TOKEN) as client:
            return next(each.cause for each in (await client.get_dawn()).ranches if each.id == ranch.id)

    edit = await ranch.move_herd()
    assert await get_cause() is not None
    await ranch.acknowledge_edit(edit)
    assert await get_cause() is None


async def read_dawn(server, query=""):
    reply = await server.send_request("GET", f"/v1/dawn?{query}")
    assert reply.status == 200, reply.text
    return reply.json


async def test_a_limit_and_a_search_select_ranches_but_leave_the_totals(server, ranch, other_ranch):
    await other_ranch.send_request("PUT", "", {"name": "El Ñandú"})
    await ranch.move_herd()
    whole = await read_dawn(server)
    assert whole["totals"]["queue_length"] == sum(each["queue_length"] for each in whole["ranches"]) > 0
    for query, expected_id in [("limit=1", whole["ranches"][0]["id"]), ("search=ÑAND", other_ranch.id)]:
        part = await read_dawn(server, query)
        assert [each["id"] for each in part["ranches"]] == [expected_id]
        assert {each["ranch_id"] for each in part["gateways"]} == {expected_id}
        assert part["totals"] == whole["totals"]


async def test_a_large_fleet_gets_the_same_overview_from_stored_summaries(server, ranch, monkeypatch):
    async def wait_for_ranches(expected):
        async def has_ranches():
            return (await read_dawn(server))["ranches"] == expected

        await wait_until("the summaries are renewed", has_ranches)

    edit = await ranch.move_herd()
    waiting = await read_dawn(server)
    monkeypatch.setattr(overview, "MAX_LIVE_COLLAR_COUNT", 0)
    monkeypatch.setattr(dawn, "_MIN_RENEWAL_AGE_S", 0)
    first = await read_dawn(server)
    assert (first["ranches"], first["summarized_at"]) == ([], None)
    assert first["totals"]["unsummarized_count"] == len(waiting["ranches"])
    await wait_for_ranches(waiting["ranches"])
    assert (await read_dawn(server))["totals"] == waiting["totals"]
    await ranch.acknowledge_edit(edit)
    with monkeypatch.context() as patches:
        patches.setattr(overview, "MAX_LIVE_COLLAR_COUNT", 10**6)
        confirmed = await read_dawn(server)
    assert confirmed["ranches"] != waiting["ranches"]
    await wait_for_ranches(confirmed["ranches"])


async def test_a_page_of_ranches_ends_early_but_omits_none(server, ranch, other_ranch, monkeypatch):
    expected_ids = sorted(each["id"] for each in (await read_dawn(server))["ranches"])
    monkeypatch.setattr("cuesta.storage.cooperative.summaries._MAX_PAGE_COLLAR_COUNT", 1)
    assert len((await server.send_request("GET", "/v1/ranches")).json["items"]) == 1
    async with CuestaClient(server.url, ADMIN_TOKEN) as client:
        assert [each.id async for each in client.list_ranches()] == expected_ids


async def test_a_slow_overview_does_not_blame_the_database(server, ranch, monkeypatch):
    async def summarize_slowly(*_):
        await asyncio.sleep(60)

    monkeypatch.setattr("cuesta.storage.cooperative.summaries._summarize_ranch", summarize_slowly)
    assert_problem(await server.send_request("GET", "/v1/dawn"), 503, "read_timeout", "database is available")
