"""The limit on API requests while receipts are waiting for a node."""

import asyncio
import contextlib
import math
import time
from contextlib import AsyncExitStack

import pytest

from cuesta.node.workers.admission import ApiAdmission
from cuesta.service import overload
from cuesta.service.http.asgi import HttpError


class Requests:
    """Runs requests that each stay in progress until `may_finish` is set."""

    def __init__(self):
        self.late_receipt_time = time.monotonic()
        self.overload_time = -math.inf
        self.path = ""
        self.started = []
        self.refusals = []
        self.may_finish = asyncio.Event()
        self._admission = ApiAdmission(lambda: self.late_receipt_time, lambda: self.overload_time)
        self._tasks = []

    async def send_requests(self, count, method="GET", ranch_id="north", is_urgent=False):
        self._tasks += [asyncio.create_task(self._run(method, ranch_id, is_urgent)) for _ in range(count)]
        await asyncio.sleep(0)

    async def finish_requests(self):
        self.may_finish.set()
        await asyncio.gather(*self._tasks)

    async def _run(self, method, ranch_id, is_urgent):
        scope = {"method": method, "path": f"/v1/ranches/{ranch_id}{self.path}", "headers": []}
        try:
            async with self._admission.admit_request(ranch_id, scope, is_urgent, len(self.started)):
                self.started.append((method, ranch_id))
                await self.may_finish.wait()
        except HttpError as error:
            self.refusals.append(error)


@pytest.fixture
async def requests():
    running_requests = Requests()
    yield running_requests
    await running_requests.finish_requests()


async def test_a_flood_of_reads_is_refused_and_spares_writes_and_other_ranches(requests):
    await requests.send_requests(100)
    await requests.send_requests(1, "POST")
    await requests.send_requests(1, ranch_id="south")
    assert requests.started == [("GET", "north"), ("POST", "north")]
    await requests.finish_requests()
    assert requests.started[-1] == ("GET", "south")
    assert len(requests.refusals) == 99 - overload.MAX_WAITING_API_REQUESTS_PER_RANCH
    assert {(error.status, error.code) for error in requests.refusals} == {(503, "overloaded")}


async def test_the_more_requests_are_refused_the_later_they_return(requests):
    await requests.send_requests(1000)
    delays_s = [int(dict(error.headers)[b"retry-after"]) for error in requests.refusals]
    assert delays_s[0] == 1
    assert overload.MAX_RETRY_AFTER_S / 2 < max(delays_s) <= overload.MAX_RETRY_AFTER_S


async def test_an_urgent_request_never_waits(requests):
    await requests.send_requests(100, "PUT")
    await requests.send_requests(3, "POST", is_urgent=True)
    assert requests.started.count(("POST", "north")) == 3


async def test_a_stalled_request_gives_up_its_slot(requests):
    await requests.send_requests(2)
    await asyncio.sleep(overload.MAX_API_SLOT_TIME_S)
    await asyncio.sleep(0.05)
    assert len(requests.started) == 2


async def test_the_limit_ends_after_the_overload_although_requests_were_just_refused(requests):
    await requests.send_requests(100)
    requests.late_receipt_time -= overload.API_LIMIT_DURATION_S
    await requests.send_requests(100)
    assert len(requests.started) == 101


async def test_a_backlog_in_an_overload_starts_a_limit_that_lasts_until_its_repetitions_end(requests):
    requests.late_receipt_time, requests.overload_time = -math.inf, math.inf
    await requests.send_requests(100)
    assert len(requests.started) == overload.MAX_API_BACKLOG + 1
    refusal_count = len(requests.refusals)
    requests.overload_time = time.monotonic() - overload.API_LIMIT_DURATION_S
    await requests.send_requests(10)
    assert len(requests.refusals) > refusal_count
    requests.overload_time -= overload.MAX_RETRY_AFTER_S
    await requests.send_requests(100)
    assert len(requests.started) > 100


@pytest.mark.parametrize(
    ("path", "expected_count"), [("", overload.MAX_SLOW_API_REQUESTS), ("/events/stream", 20)]
)
async def test_slow_requests_are_limited_and_block_no_other_ranch(
    requests, monkeypatch, path, expected_count
):
    monkeypatch.setattr(overload, "MAX_API_SLOT_TIME_S", 0)
    requests.late_receipt_time, requests.path = math.inf, path
    for ranch_id in ["north"] * 20 + ["south"]:
        await requests.send_requests(1, ranch_id=ranch_id)
        for _ in range(5):  # The slot is then free again.
            await asyncio.sleep(0)
    assert requests.started == [("GET", "north")] * expected_count + [("GET", "south")]


async def test_idle_workers_are_not_limited_after_an_overload(requests):
    await requests.send_requests(100)
    await requests.finish_requests()
    requests.late_receipt_time, requests.overload_time = (
        -math.inf,
        time.monotonic() - overload.API_LIMIT_DURATION_S,
    )
    scope = {"method": "GET", "path": "/v1/ranches/north"}
    assert isinstance(requests._admission.admit_request("north", scope, False, 0), contextlib.nullcontext)


@pytest.mark.parametrize("path", ["/v1/ranches/north/view/stream", "/v1/releases/fire"])
async def test_views_and_the_progress_of_a_release_are_never_refused(path):
    admission = ApiAdmission(time.monotonic, time.monotonic)
    scope = {"method": "GET", "path": path, "headers": []}
    async with AsyncExitStack() as stack:
        for _ in range(2 * overload.MAX_WAITING_API_REQUESTS):
            async with asyncio.timeout(0):
                await stack.enter_async_context(admission.admit_request("north", scope, False, 0))
