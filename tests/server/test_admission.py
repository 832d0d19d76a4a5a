import asyncio

import pytest

from cuesta.server.admission import MAX_QUEUE_LENGTH, WEBHOOKS_PER_ITERATION, AdmissionQueue
from cuesta.server.asgi import HttpError


async def test_a_flood_from_one_ranch_delays_neither_another_ranch_nor_other_tasks():
    queue, order = AdmissionQueue(), []

    async def handle_webhook(ranch_id):
        if slot := queue.request_slot(ranch_id):
            await slot
        order.append(ranch_id)

    async def save_edit():
        for _ in range(5):  # Database round trips.
            await asyncio.sleep(0)
        order.append("edit")

    await asyncio.gather(*map(handle_webhook, ["flood"] * 1000 + ["quiet"]), save_edit())
    assert order.index("quiet") < 2 * WEBHOOKS_PER_ITERATION
    assert order.index("edit") <= 6 * WEBHOOKS_PER_ITERATION
    assert queue.length == 0


async def test_a_full_queue_refuses_until_it_drains():
    queue = AdmissionQueue()
    slots = [queue.request_slot("ranch") for _ in range(WEBHOOKS_PER_ITERATION + MAX_QUEUE_LENGTH)]
    with pytest.raises(HttpError, match=f"{MAX_QUEUE_LENGTH} webhooks are queued"):
        queue.request_slot("ranch")
    slots[-2].cancel()
    await slots[-1]
    await asyncio.sleep(0)
    assert queue.request_slot("ranch") is None
