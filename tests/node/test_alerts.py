"""The alerts, their runbooks and the dashboard, with real nodes, reference collars and a real Prometheus."""

import json
import re
import shutil
import subprocess
import time
from importlib.resources import files
from pathlib import Path

import pytest

from cuesta.checker.model.operations import SaveEdit
from cuesta.cluster.tasks import wait_until
from cuesta.protocol.collar import Collar
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.notifications import DestinationRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.world.messages import QueueResponse
from cuesta.storage.restore.restored_destinations import suspend_unknown_destinations
from tests.model import steps
from tests.model.cluster_node import start_cluster_node
from tests.model.devices import COLLAR_NAMES
from tests.model.runner import Sequence
from tests.support.cluster import connect_database
from tests.support.fences import CENTER
from tests.support.node_harness import UPLINK_INTERVAL_S, ScriptedCollar, start_harness
from tests.support.prometheus import RULES_PATH, run_prometheus
from tests.support.receiver import serve_receiver

OUTSIDE = CENTER[0] + 1000, CENTER[1]

requires_prometheus = pytest.mark.skipif(not shutil.which("prometheus"), reason="Prometheus is not installed")


class Herd:
    """The only herd of a ranch, with one gateway."""

    def __init__(self, harness, clock, ranch_id, collar_numbers):
        self.ranch_id = ranch_id
        self.ranch = harness.client.select_ranch(ranch_id)
        self.collars = [ScriptedCollar(harness, number, ranch_id) for number in collar_numbers]
        for collar in self.collars:
            collar.firmware = Collar(collar.dev_eui, bytes.fromhex(collar.dev_eui * 2))
            collar.gateway_id = f"{ranch_id}-gateway"
        self._clock = clock

    async def register_collars(self):
        await self.ranch.put_ranch(RanchRequest(name=self.ranch_id))
        await self.ranch.register_collars(
            [
                CollarRegistration(dev_eui=each.dev_eui, herd_id="herd", key=each.dev_eui * 2)
                for each in self.collars
            ]
        )
        await self.send_reports()

    def advance_time(self, duration_s):
        self._clock.set_time(self.ranch_id, self._clock.get_time(self.ranch_id) + duration_s)

    async def send_reports(self, position=CENTER):
        """Let each collar report once, within a minute."""
        for collar in self.collars:
            self.advance_time(60 / len(self.collars))
            collar.center = position
            collar.timestamp = self._clock.get_time(self.ranch_id) - UPLINK_INTERVAL_S
            await collar.send_uplink()

    async def save_move(self):
        await self.collars[0].save_edit()

    async def report_until(self, field_name, expected, position=CENTER):
        async def has_expected_value():
            await self.send_reports(position)
            return getattr(await self.ranch.get_herd("herd"), field_name) == expected

        await wait_until(f"{field_name} of {self.ranch_id} is {expected}", has_expected_value)

    async def list_events(self, event_type):
        return [event async for event in self.ranch.list_events() if event.type == event_type]


async def wait_for_alerts(prometheus, expected):
    """Wait for `expected`, and verify that no other ranch or gateway has an alert."""

    async def are_firing():
        return expected <= await prometheus.list_firing_alerts()

    await wait_until(f"{expected} are firing", are_firing)
    assert {(name, subject) for name, subject in await prometheus.list_firing_alerts() if subject} == expected


async def verify_dashboard(prometheus):
    dashboard = json.loads((files("cuesta.node") / "dashboard.json").read_text())
    totals = {}
    for panel in dashboard["panels"]:
        for target in panel.get("targets", []):
            samples = await prometheus.run_query(target["expr"].replace("$ranch", ".+"))
            assert samples, f"{panel['title']} has no data"
            totals[panel["title"]] = float(samples[0]["value"][1])
    expected = {"Escaped animals": 5, "Unfenced animals": 5, "Overdue animals": 3, "Failing recipients": 1}
    assert expected.items() <= totals.items()


@requires_prometheus
async def test_alerts_fire_in_a_morning_with_a_dead_gateway(tmp_path):
    clock = SharedClock(tmp_path / "clock")
    async with (
        start_harness(tmp_path / "cluster", 2, clock=clock) as harness,
        run_prometheus(harness, tmp_path / "prometheus") as prometheus,
        serve_receiver() as receiver,
    ):
        clock.set_time("dead", time.time() - 7200)  # Prometheus judges a gateway's silence by real time.
        dead = Herd(harness, clock, "dead", range(10, 13))
        escaped = Herd(harness, clock, "escaped", range(20, 25))
        unfenced = Herd(harness, clock, "unfenced", range(30, 32))
        healthy = Herd(harness, clock, "healthy", range(40, 42))
        for herd in (dead, escaped, unfenced, healthy):
            await herd.register_collars()
            await herd.save_move()
        await dead.ranch.notifications.put_destination("ana", DestinationRequest(url=receiver.email_url))
        refused_url = receiver.email_url.replace("ana@", "former@")
        receiver.refused_addresses.add("former@example.com")
        await escaped.ranch.notifications.put_destination("former", DestinationRequest(url=refused_url))

        async def is_silence_announced():
            # The clock keeps running, because an owner first observes a ranch for 330 s after a poll.
            dead.advance_time(2)
            return await dead.list_events("gateway_silent")

        dead.advance_time(20 * 60)
        await wait_until("the gateway's silence is announced", is_silence_announced)
        await healthy.report_until("readiness", "ready")
        await escaped.report_until("readiness", "ready")
        await escaped.report_until("escaped_count", 5, OUTSIDE)
        await unfenced.report_until("readiness", "ready", OUTSIDE)
        # Every herd was unfenced until it confirmed its move, and a node measures a ranch only every 5 s.
        await prometheus.wait_for_result('sum(cuesta_unfenced_animals{ranch=~"healthy|escaped"}) == 0')
        await prometheus.wait_for_result(
            'absent(ALERTS{alertname="CuestaAnimalsUnfenced", ranch=~"healthy|escaped"})'
        )
        expected = {
            ("CuestaHerdsDelayed", "dead"),
            ("CuestaAnimalsUnfenced", "dead"),
            ("CuestaManyAnimalsEscaped", "escaped"),
            ("CuestaAnimalsEscaped", "escaped"),
            ("CuestaNotificationsFailing", "escaped"),
            ("CuestaAnimalsUnfenced", "unfenced"),
            ("CuestaGatewaySilent", "dead-gateway"),
        }
        await wait_for_alerts(prometheus, expected)

        async def is_farmer_notified():
            return "will probably need over an hour" in receiver.join_texts()

        await wait_until("the farmer is notified of the delay", is_farmer_notified)

        dead.advance_time(45 * 60)
        await wait_for_alerts(prometheus, expected | {("CuestaAnimalsOverdue", "dead")})
        await verify_dashboard(prometheus)
        assert {rule["health"] for rule in await prometheus.list_rules()} == {"ok"}
        assert len(await dead.list_events("move_delayed")) == 1

        await dead.report_until("readiness", "ready")
        await prometheus.wait_for_result("sum(cuesta_overdue_animals + cuesta_delayed_herds) == 0")

        async with connect_database(harness.cluster.database.url) as connection:
            await suspend_unknown_destinations(connection)
        query = 'ALERTS{alertname="CuestaNotificationsSuspended", alertstate="firing", ranch="dead"}'
        await prometheus.wait_for_result(query)


async def test_move_whose_estimate_exceeds_an_hour_is_reported_at_once(tmp_path):
    clock = SharedClock(tmp_path / "clock")
    settings = {"CUESTA_MAX_DOWNLINKS_PER_MINUTE": "1"}
    async with start_harness(tmp_path / "cluster", 1, clock=clock, settings=settings) as harness:
        small = Herd(harness, clock, "small", range(10, 15))
        large = Herd(harness, clock, "large", range(100, 200))
        for herd in (small, large):
            await herd.register_collars()
            await herd.save_move()
        await harness.wait_for_metric(harness.cluster.nodes[0], ("cuesta_delayed_herds", "large"), 1)
        [event] = await large.list_events("move_delayed")
        assert event.details["estimated_completion_at"] > clock.get_time("large") + 3600
        await harness.wait_for_metric(harness.cluster.nodes[0], ("cuesta_unfenced_animals", "small"), 5)
        assert await small.list_events("move_delayed") == []


@requires_prometheus
async def test_group_delivery_is_counted_and_its_refusal_fires_an_alert(tmp_path):
    def generate_steps():
        yield from [steps.InstallFirmware(COLLAR_NAMES, "protocol 3"), steps.FormGroups()]
        yield from [steps.Operate(SaveEdit("sent", "cows", shape="A")), steps.Converge()]
        node.handle_multicast_request = lambda _: QueueResponse(400)
        yield from [steps.Operate(SaveEdit("refused", "cows", shape="B")), steps.Converge()]

    async with (
        start_cluster_node(tmp_path) as node,
        run_prometheus(node.harness, tmp_path / "prometheus") as prometheus,
    ):
        await prometheus.wait_for_result("cuesta_group_frames_total")
        assert (await Sequence(node).run_steps(generate_steps())).error is None
        await prometheus.wait_for_result('cuesta_group_frames_total{outcome="sent"} > 0')
        await prometheus.wait_for_result("cuesta_joined_group_members == cuesta_group_members > 0")
        await prometheus.wait_for_result('ALERTS{alertname="CuestaGroupFramesRefused", alertstate="firing"}')


@requires_prometheus
def test_unchanged_rules_are_valid():
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)


def test_each_alert_links_to_its_runbook():
    rules = RULES_PATH.read_text()
    names = re.findall(r"alert: (\w+)", rules)
    runbooks = (Path(__file__).parents[2] / "docs/operator/runbooks.md").read_text()
    assert sorted(re.findall(r"^### (\w+)$", runbooks, re.MULTILINE)) == sorted(names)
    assert re.findall(r"runbook: docs/operator/runbooks.md#(\w+)", rules) == [name.lower() for name in names]
