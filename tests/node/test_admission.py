"""The order in which webhooks are served and shed, and the credit that a node grants."""

import asyncio
import random
import time
from collections import deque
from types import SimpleNamespace

import pytest

from cuesta.lorawan.events import Join
from cuesta.node.webhooks.admission import MAX_READY_COUNT, Admission
from cuesta.service import overload
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.queue import WebhookQueue
from cuesta.service.webhooks.webhook import Priority, Webhook


def add_webhooks(queue, count, priority=Priority.IDLE, ranch_id="north", arrived_at=0.0):
    webhooks = [
        Webhook(ranch_id, Join(f"{index:016X}"), priority, print, arrived_at) for index in range(count)
    ]
    for webhook in webhooks:
        queue.add_webhook(webhook)
    return webhooks


def test_a_higher_priority_is_served_first():
    queue = WebhookQueue(print)
    for priority in Priority:
        add_webhooks(queue, 1, priority)
    assert [webhook.priority for webhook in queue.take_webhooks(10)] == sorted(Priority, reverse=True)


def test_a_flood_from_one_ranch_does_not_delay_another():
    queue = WebhookQueue(print)
    flood = add_webhooks(queue, 1000)
    [quiet] = add_webhooks(queue, 1, ranch_id="south")
    assert queue.take_webhooks(3) == [flood[0], quiet, flood[1]]


def test_a_receipt_displaces_a_report_from_a_full_queue():
    shed = []
    queue = WebhookQueue(shed.append)
    reports = add_webhooks(queue, overload.MAX_QUEUE_LENGTH)
    receipts = add_webhooks(queue, 1, Priority.DURABLE, "south")
    copies = add_webhooks(queue, 1, Priority.COPY)
    assert shed == [reports[0], *copies]
    assert queue.take_webhooks(1) == receipts


def test_reports_are_shed_from_the_end_of_the_tolerated_backlog_until_the_node_has_room():
    shed = []
    queue = WebhookQueue(shed.append)
    first = add_webhooks(queue, 1)
    add_webhooks(queue, 1, Priority.DURABLE)
    queue.shed_late_webhooks(1.4)
    assert shed == []
    second = add_webhooks(queue, 1, arrived_at=1.52)
    queue.shed_late_webhooks(1.55)
    assert shed == first
    queue.shed_late_webhooks(1.7)
    assert shed == first + second
    assert [webhook.priority for webhook in queue.take_webhooks(2)] == [Priority.DURABLE]
    queue.shed_late_webhooks(1.75)
    add_webhooks(queue, 1, arrived_at=1.8)
    queue.shed_late_webhooks(3.1)
    assert (shed, queue.length) == (first + second, 1)


def test_a_shedding_queue_refuses_at_once_what_would_wait_too_long():
    shed = []
    queue = WebhookQueue(shed.append, is_in_sender=True)
    late = add_webhooks(queue, 1)
    queue.shed_late_webhooks(2.0)
    flood = add_webhooks(queue, overload.MIN_SENDER_QUEUE_LENGTH + 1, Priority.DELIVERY, arrived_at=2.0)
    idle = add_webhooks(queue, 1, Priority.IDLE, "south", arrived_at=2.0)
    assert shed == [*late, flood[-1], *idle]
    quiet = add_webhooks(queue, 1, Priority.DELIVERY, "south", arrived_at=2.0)
    assert shed == [*late, flood[-1], *idle, flood[0]]
    assert quiet[0] in queue.take_all_webhooks()
    receipts = add_webhooks(queue, 5, Priority.DURABLE, arrived_at=2.0)
    assert queue.take_all_webhooks() == receipts


def test_a_shedding_queue_holds_what_its_node_takes_in_a_tick_and_outlasts_a_short_stall():
    queue = WebhookQueue(lambda webhook: None, is_in_sender=True)
    add_webhooks(queue, 1)
    queue.taken_count += 40
    queue.shed_late_webhooks(2.0)
    add_webhooks(queue, 100, arrived_at=2.0)
    assert len(queue.take_webhooks(10)) + queue.length == 40
    queue.shed_late_webhooks(2.05)
    queue.take_all_webhooks()
    add_webhooks(queue, 100, arrived_at=2.05)
    assert queue.length == 30


def test_reports_of_many_ranches_leave_a_limited_pool_of_connections_free_for_receipts():
    """Each of a dozen queues gets three times what its node takes. The pool lasts for 0.15 s of that."""
    random_generator, waiting, receipt_delays_s = random.Random(1), deque(), []
    step_s, free_count = overload.TICK_INTERVAL_S / 5, 1080

    def release_connection(webhook):
        nonlocal free_count
        free_count += 1

    queues = [WebhookQueue(release_connection, is_in_sender=True) for _ in range(12)]
    for step in range(3000):
        now = step * step_s
        waiting += [(now, Priority.DURABLE if index == 0 else Priority.IDLE) for index in range(72)]
        for _ in range(min(free_count, len(waiting))):
            created_at, priority = waiting.popleft()
            free_count -= 1
            ranch_id = str(random_generator.randrange(500))
            webhook = Webhook(ranch_id, Join(str(created_at)), priority, print, now)
            random_generator.choice(queues).add_webhook(webhook)
        for queue in queues:
            for webhook in queue.take_webhooks(2):
                release_connection(webhook)
                if webhook.priority is Priority.DURABLE:
                    receipt_delays_s.append(now - float(webhook.event.dev_eui))
            if step % 5 == 0:
                queue.shed_late_webhooks(now)
    assert len(receipt_delays_s) > 2990
    assert max(receipt_delays_s) < overload.MAX_BACKLOG_DURATION_S


@pytest.mark.parametrize(
    ("first_arrived_at", "taken_count", "is_refused"), [(0.0, 20, True), (0.0, 60, False), (1.0, 20, False)]
)
def test_queues_share_one_limit_while_any_of_them_sheds(first_arrived_at, taken_count, is_refused):
    shed = []
    queues = overloaded, waiting, idle = [WebhookQueue(shed.append, is_in_sender=True) for _ in range(3)]
    add_webhooks(overloaded, 1, arrived_at=first_arrived_at)
    overloaded.shed_late_webhooks(2.0)
    add_webhooks(waiting, 50, arrived_at=2.0)
    idle.taken_count = taken_count
    WebhookQueue.limit_total_length(queues, 2.05)
    for queue in queues:
        queue.shed_late_webhooks(2.05)
    [report] = add_webhooks(waiting, 1, arrived_at=2.05)
    assert any(webhook is report for webhook in shed) == is_refused
    assert not idle.is_overloaded(2.05)


def test_a_backlog_counts_as_an_overload_before_anything_is_shed():
    queue = WebhookQueue(pytest.fail)
    add_webhooks(queue, 1)
    assert not queue.is_overloaded(overload.OVERLOAD_BACKLOG_DURATION_S - 0.01)
    assert queue.is_overloaded(overload.OVERLOAD_BACKLOG_DURATION_S + 0.01)
    queue.take_all_webhooks()
    assert not queue.is_overloaded(1.0)


def test_only_a_waiting_receipt_makes_the_node_limit_api_requests():
    queue = WebhookQueue(print)
    add_webhooks(queue, 1, Priority.DELIVERY)
    add_webhooks(queue, 1, Priority.DURABLE, arrived_at=0.9)
    queue.shed_late_webhooks(1.0)
    assert not queue.has_late_receipts
    queue.shed_late_webhooks(1.45)
    assert queue.has_late_receipts
    queue.take_webhooks(1)
    queue.shed_late_webhooks(1.49)
    assert not queue.has_late_receipts


def test_a_backlog_ends_although_the_node_has_almost_no_spare_capacity():
    queue = WebhookQueue(lambda webhook: None)
    add_webhooks(queue, 800)
    for tick in range(2 * round(overload.MAX_BACKLOG_DURATION_S / overload.TICK_INTERVAL_S)):
        now = tick * overload.TICK_INTERVAL_S
        add_webhooks(queue, 50, arrived_at=now)
        delay_s = now - queue.take_webhooks(51)[0].arrived_at
        queue.shed_late_webhooks(now)
    assert delay_s < 2 * overload.QUEUE_TIMEOUT_S


async def test_other_tasks_go_ahead_of_queued_webhooks():
    handled = []

    def handle_slowly(batch):
        time.sleep(overload.MAX_BATCH_TIME_S)
        handled.extend(batch)

    admission = Admission(handle_slowly, OutcomeCounts(), 0.0)
    webhooks = add_webhooks(admission, 200)
    for _ in range(5):  # These stand for the database round trips of an edit.
        await asyncio.sleep(0)
    assert 0 < len(handled) <= 5 * overload.MAX_BATCH_SIZE
    while admission.queue.length:  # noqa: ASYNC110 - The queue has no event.
        await asyncio.sleep(0)
    assert handled == webhooks


async def test_credit_falls_while_the_queue_stands_and_returns_afterwards():
    admission = Admission(print, OutcomeCounts(), 0.0)
    add_webhooks(admission, 1000, Priority.DURABLE, arrived_at=time.monotonic())
    for _ in range(20):
        admission.update_flow_control()
    assert admission.credit == overload.MIN_CREDIT
    admission.queue.take_webhooks(1000)
    for _ in range(100):
        admission.update_flow_control()
    assert admission.credit == overload.MAX_CREDIT


def build_webhooks(count, seed, arrived_at):
    priorities = random.Random(seed).choices(list(Priority), k=count)
    return [
        Webhook("north", Join(f"{seed}-{index}"), priority, print, arrived_at)
        for index, priority in enumerate(priorities)
    ]


@pytest.mark.parametrize("counts", [[5], [30, 1, 30], [MAX_READY_COUNT, 1, 5], [MAX_READY_COUNT + 1, 5]])
async def test_webhooks_that_bypass_the_queue_are_handled_in_its_order(counts):
    handled = []
    admission = Admission(handled.extend, OutcomeCounts(), 0.0)
    queue = WebhookQueue(print)
    for seed, count in enumerate(counts):
        webhooks = build_webhooks(count, seed, time.monotonic())
        is_ready = admission.add_ready_webhooks(webhooks)
        assert is_ready == (sum(counts[: seed + 1]) <= MAX_READY_COUNT)
        for webhook in webhooks:
            queue.add_webhook(webhook)
            if not is_ready:
                admission.add_webhook(webhook)
    for _ in range(sum(counts) + 1):
        await asyncio.sleep(0)
    assert handled == queue.take_all_webhooks()


async def test_webhooks_that_have_waited_for_a_tick_join_the_queue():
    admission = Admission(print, OutcomeCounts(), 0.0)
    assert admission.add_ready_webhooks(build_webhooks(3, 0, time.monotonic() - 2 * overload.TICK_INTERVAL_S))
    admission.update_flow_control()
    assert admission.queue.length == 3


@pytest.mark.parametrize(("sender_count", "expected_s"), [(0, 0.006), (2, 0.006), (4, 0.012), (12, 0.02)])
async def test_the_batch_interval_grows_with_the_rate_and_the_senders(monkeypatch, sender_count, expected_s):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr("cuesta.node.webhooks.admission.time", clock)
    admission = Admission(len, OutcomeCounts(), 0.02)
    add_webhooks(admission, 500)
    admission.senders.update(range(sender_count))
    await asyncio.sleep(0)
    clock.monotonic = lambda: 1.0
    admission.update_flow_control()
    assert admission.batch_interval_s == expected_s
