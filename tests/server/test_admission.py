import asyncio

import pytest

from cuesta.server.http.asgi import HttpError
from cuesta.server.overload import MAX_BATCH_SIZE, MAX_QUEUE_LENGTH, MAX_QUEUED_PER_RANCH
from cuesta.server.webhooks.admission import AdmissionQueue, Webhook
from cuesta.server.webhooks.pacing import BatchPacer


def create_queue(handled):
    return AdmissionQueue(handled.extend, BatchPacer(0, lambda: False))


def add_webhooks(queue, ranch_id, count):
    webhooks = [Webhook(ranch_id, b"", b"", b"%d" % index, False, print) for index in range(count)]
    for webhook in webhooks:
        queue.add_webhook(webhook)
    return webhooks


async def wait_until_empty(queue):
    while queue.length:  # noqa: ASYNC110 - The queue has no event.
        await asyncio.sleep(0)


async def test_other_tasks_go_ahead_of_queued_webhooks():
    handled = []
    queue = create_queue(handled)
    webhooks = add_webhooks(queue, "", 2000)
    for _ in range(5):  # The database round trips of an edit.
        await asyncio.sleep(0)
    assert 0 < len(handled) <= 5 * MAX_BATCH_SIZE
    await wait_until_empty(queue)
    assert handled == webhooks


async def test_one_ranch_cannot_fill_the_queue():
    handled = []
    queue = create_queue(handled)
    add_webhooks(queue, "flood", MAX_QUEUED_PER_RANCH)
    with pytest.raises(HttpError, match=f"{MAX_QUEUED_PER_RANCH} of them for this URL"):
        add_webhooks(queue, "flood", 1)
    add_webhooks(queue, "quiet", 1)
    await wait_until_empty(queue)
    assert handled[-1].ranch_id == "quiet"


async def test_a_full_queue_refuses_until_it_drains():
    handled = []
    queue = create_queue(handled)
    add_webhooks(queue, "", MAX_QUEUE_LENGTH)
    with pytest.raises(HttpError, match=f"{MAX_QUEUE_LENGTH} webhooks are queued"):
        add_webhooks(queue, "ranch", 1)
    await wait_until_empty(queue)
    add_webhooks(queue, "ranch", 1)
    await wait_until_empty(queue)
    assert len(handled) == MAX_QUEUE_LENGTH + 1
