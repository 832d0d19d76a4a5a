"""Nodes, a machine, the network server, gateways and collars fail during a rollout."""

from collections import Counter

from cuesta.checker import events
from cuesta.checker.history import read_history
from tests.support.simulation import assert_success, run_scenario


async def test_promises_hold_under_faults_and_a_final_replay(tmp_path):
    report = await run_scenario("short_chaos", tmp_path, replays_webhooks=True)
    assert_success(report)
    assert report.refused_edit_count > 0
    assert [(fault.action, fault.target) for fault in report.faults] == [
        (fault.action, fault.target) for fault in report.scenario.faults
    ]
    assert all(fault.delivery_gap_s and fault.write_gap_s for fault in report.faults)
    assert report.faults[3].delivery_gap_s >= report.scenario.faults[3].duration_s

    history = list(read_history(tmp_path / "history.jsonl.gz"))
    event_counts = Counter(map(type, history))
    assert event_counts[events.StorageLoss] == 15
    assert event_counts[events.Retirement] == 9
    servers = {event.server for event in history if isinstance(event, events.StatusRead)}
    assert len(servers - {"load balancer"}) == 3
    replayed_count = sum(event.webhook_count for event in history if isinstance(event, events.Replay))
    assert replayed_count > 0.9 * event_counts[events.WebhookResponse]
