import asyncio

import pytest

from cuesta.server.admission import (
    MAX_QUEUE_LENGTH,
    MAX_QUEUED_PER_RANCH,
    WEBHOOKS_PER_ITERATION,
    AdmissionQueue,
)
from cuesta.server.asgi import HttpError


async def test_other_tasks_go_ahead_of_queued_webhooks():
    queue, order = AdmissionQueue(), []

    async def handle_webhook(index):
        if slot := queue.request_slot("ranch"):
            await slot
        order.append(index)

    async def save_edit():
        for _ in range(5):  # Database round trips.
            await asyncio.sleep(0)
        return len(order)

    *_, handled_before_edit = await asyncio.gather(*map(handle_webhook, range(500)), save_edit())
    assert handled_before_edit <= 6 * WEBHOOKS_PER_ITERATION
    assert order == list(range(500))


async def test_one_ranch_cannot_fill_the_queue():
    queue = AdmissionQueue()
    for _ in range(WEBHOOKS_PER_ITERATION + MAX_QUEUED_PER_RANCH):
        queue.request_slot("flood")
    with pytest.raises(HttpError, match=f"{MAX_QUEUED_PER_RANCH} of them for this URL"):
        queue.request_slot("flood")
    await queue.request_slot("quiet")


async def test_a_full_queue_refuses_until_it_drains():
    queue = AdmissionQueue()
    slots = [queue.request_slot("") for _ in range(WEBHOOKS_PER_ITERATION + MAX_QUEUE_LENGTH)]
    with pytest.raises(HttpError, match=f"{MAX_QUEUE_LENGTH} webhooks are queued"):
        queue.request_slot("ranch")
    slots[-2].cancel()
    await slots[-1]
    await asyncio.sleep(0)
    assert queue.request_slot("ranch") is None
