"""A gateway's open log stream decides the assumptions about the devices of another tenant."""

import asyncio
from collections import Counter
from contextlib import aclosing
from unittest.mock import Mock

import pytest

from cuesta.domain.airtime import FRAME_CHARGE_DURATION_S
from cuesta.integrations.errors import NetworkServerError
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import EU868, Channel
from cuesta.lorawan.server_records import GatewayLog, LoggedDownlink
from cuesta.node.gateways import followed_logs
from cuesta.node.gateways.measurements import convert_log
from cuesta.reconciler.airtime.charges import Charges
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.runtime.tasks import BackgroundTasks

SETTINGS = DeliverySettings("chirpstack")
SUB_BAND = EU868.sub_bands[0]
CHANNEL = Channel(SUB_BAND.min_frequency_hz + 100_000, DataRate(12))
NOW = 10_000.0
UPLINK_COUNT, MAX_FRAME_S = 10, 2.793472


class Node:
    """The log was read a minute before `NOW`. Sensors have reported from 40 to 22 s before it."""

    def __init__(self):
        self.account = AirtimeAccount("hill", SUB_BAND, is_enforced=False, is_leased=True)
        self.account.assumptions.record_log(
            convert_log(SETTINGS, SUB_BAND, GatewayLog(0, NOW - 60, []), [], False, NOW - 60, NOW - 60)
        )
        for index in range(UPLINK_COUNT):
            self.account.charge_other_frames(NOW - 40 + 2 * index, MAX_FRAME_S, is_assumed=True)
        self.ranch = Mock(ranch_id="north", is_active=True)
        gateways = {"north": Mock(account_use_times={self.account: NOW})}
        ranches = Mock(gateways=gateways, list_all=lambda: [self.ranch])
        self.stream_counts = Counter()
        self.tasks = BackgroundTasks()
        self._messages = asyncio.Queue()
        server, clock = Mock(follow_gateway_log=self._follow_log), Mock(get_time=lambda _: NOW)
        server.networks.get_gateway_settings = lambda _: SETTINGS
        self.logs = followed_logs.FollowedLogs(ranches, server, self.tasks, clock)

    async def _follow_log(self, _ranch_id, _gateway_id):
        self.stream_counts["opened"] += 1
        try:
            while True:
                message = await self._messages.get()
                self._messages.task_done()
                if isinstance(message, Exception):
                    raise message
                yield message
        finally:
            self.stream_counts["closed"] += 1

    async def send_message(self, message):
        await self.logs.update_streams()
        self._messages.put_nowait(message)
        await self._messages.join()


@pytest.fixture
async def node():
    new_node = Node()
    async with aclosing(new_node.tasks):
        yield new_node


@pytest.mark.parametrize(("age_s", "answer_count", "expected_count"), [(0, 0, 0), (0, 4, 4), (18, 0, 3)])
async def test_a_log_decides_only_uplinks_before_its_end(node, age_s, answer_count, expected_count):
    assert node.account.get_used_s(NOW) == pytest.approx(UPLINK_COUNT * MAX_FRAME_S)
    answers = [LoggedDownlink(NOW - 35, "hill", CHANNEL, 51)] * answer_count
    await node.send_message(GatewayLog(0, NOW - age_s, answers, lag_s=max(age_s - 1, 0)))
    assert node.account.get_used_s(NOW) == pytest.approx(expected_count * MAX_FRAME_S)


async def test_a_failed_stream_decides_nothing_and_is_not_opened_again_at_once(node):
    await node.send_message(NetworkServerError("the connection was reset"))
    for _ in range(3):
        await node.logs.update_streams()
        await asyncio.sleep(0)
    assert node.stream_counts == {"opened": 1, "closed": 1}
    assert node.account.get_used_s(NOW) == pytest.approx(UPLINK_COUNT * MAX_FRAME_S)


async def test_the_stream_is_closed_when_its_ranch_moves_to_another_node(node):
    await node.send_message(GatewayLog(0, NOW, []))
    node.ranch.is_active = False
    await node.logs.update_streams()
    await asyncio.sleep(0)
    assert node.stream_counts == {"opened": 1, "closed": 1}


@pytest.mark.parametrize(("age_s", "expected_count"), [(30, 1), (700, 0)])
async def test_recent_assumptions_of_another_node_also_open_the_stream(node, age_s, expected_count):
    assumptions = node.account.assumptions
    assumptions.own = Charges()
    assumptions.others = Charges([(NOW - age_s + FRAME_CHARGE_DURATION_S, MAX_FRAME_S)])
    await node.logs.update_streams()
    await asyncio.sleep(0)
    assert node.stream_counts["opened"] == expected_count
