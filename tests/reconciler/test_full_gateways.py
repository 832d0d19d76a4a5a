"""Groups and unicast where gateways are full or offline, or the network server is busy."""

import pytest
from msgspec import structs

from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.airtime.transmit_schedule import Frame
from cuesta.reconciler.scheduling.expected_uplinks import ExpectedUplink
from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.in_process import EPOCH
from tests.reconciler.test_group_gateways import assign_release
from tests.reconciler.test_groups import COLLAR_COUNT, SETTLED_S, Herd, find_idle_burst_s, record_frames


def get_radio(herd):
    return herd.run.cell._radio


def test_offline_gateway_gets_no_frame_although_silent_members_name_it():
    herd = Herd("fleet.gateway_count=2")
    frames = record_frames(herd)
    burst_s = find_idle_burst_s(herd.advance(SETTLED_S), SETTLED_S + 100)
    herd.advance(burst_s - 50)
    (offline_id,) = frames[0].gateway_ids
    herd.run.cell.set_gateway_online(offline_id, False)
    for collar in herd.collars[:5]:
        get_radio(herd)._devices[collar.record.dev_eui].stop_transmitting()
    frames.clear()
    assign_release(herd)
    herd.advance(burst_s + 100)
    assert frames
    assert all(offline_id not in frame.gateway_ids for frame in frames)


def test_one_lost_receipt_needs_no_prompt():
    herd = Herd()
    burst_s = find_idle_burst_s(herd.advance(SETTLED_S), SETTLED_S + 100)
    herd.advance(burst_s - 50)
    assign_release(herd)
    herd.advance(burst_s + 50)
    assert all(firmware.flash.active for firmware in herd.firmwares)
    # The whole burst of first receipts is lost, and so is every later frame.
    handle_uplink, get_radio(herd)._handle_uplink = get_radio(herd)._handle_uplink, lambda *_: None
    herd.run.cell.send_multicast_frame = lambda _: True
    herd.advance(burst_s + 80)
    get_radio(herd)._handle_uplink = handle_uplink
    herd.advance(burst_s + 110)
    assert {collar.record.confirmed_version for collar in herd.collars} == {1}


def test_members_that_have_heard_no_test_frame_get_group_frames():
    herd = Herd()
    send_frame = herd.run.cell.send_multicast_frame
    herd.run.cell.send_multicast_frame = lambda _: False
    herd.advance(-700)
    herd.run.cell.send_multicast_frame = lambda frame: len(frame.payload) == 1 or send_frame(frame)
    herd.advance(-300)
    assert all(herd.list_labels())
    assert not any(collar.status.has_heard_group for collar in herd.collars)
    for member in herd.roster.members.values():
        member.failed_gateway_ids, member.test_frame = (), None
    assign_release(herd)
    herd.advance(100)
    assert get_radio(herd)._context.radio_use.group_fragment_count >= COLLAR_COUNT


def test_member_that_loses_its_first_test_frames_stays_in_its_group():
    herd = Herd()
    device = get_radio(herd)._devices[herd.collars[0].record.dev_eui]
    device.receive_group_frame = lambda *_, **__: None
    herd.advance(-3000)
    assert len(herd.roster.members[herd.collars[0].record.dev_eui].failed_gateway_ids) > 3
    del device.receive_group_frame
    assert all(collar.status.has_heard_group for collar in herd.advance(-1).collars)


def test_collars_with_small_reports_get_a_lost_set_up_again():
    overrides = "radio.region=US915", "radio.min_spreading_factor=10", "radio.frame_loss_probability=0.25"
    herd = Herd(*overrides).advance(-1)
    assert sum(bool(firmware.membership) for firmware in herd.firmwares) >= COLLAR_COUNT - 1


@pytest.mark.parametrize("collar_count", [60, 100], ids=["1 group", "2 groups"])
def test_group_frames_resume_after_an_outage_in_mid_transfer(collar_count):
    herd = Herd(f"fleet.collar_count={collar_count}")
    burst_s = find_idle_burst_s(herd.advance(SETTLED_S + 2000), SETTLED_S + 2100)
    herd.advance(burst_s - 50)
    assign_release(herd)
    herd.advance(burst_s + 20)
    herd.run.cell.send_multicast_frame = lambda _: False
    herd.advance(burst_s + 200)
    del herd.run.cell.send_multicast_frame
    states = {find_idle_burst_s(herd, burst_s + 200, state): state for state in herd.roster.groups.values()}
    for resumed_s, state in sorted(states.items()):
        herd.advance(resumed_s + 90)  # A release has two fragments, and the third round has the receipts.
        assert all(collar.record.confirmed_version for _, collar in herd.roster.iterate_collars(state))
    assert all(collar.record.confirmed_version for collar in herd.collars)


def test_edit_that_replaces_an_unconfirmed_release_stays_urgent():
    herd = Herd("collar.group_fraction=0").advance(SETTLED_S)
    collar, deliveries = herd.collars[0], herd.reconciler._dispatcher.backlog.by_collar
    release = Assignment(1, NO_FENCE, urgent=True, assigned_at=herd.now, is_release=True)
    for assignment in release, Assignment(2, herd.edits[0].fence, assigned_at=herd.now):
        herd.reconciler.update_collar(structs.replace(collar.record, assignments=(assignment,)))
        assert deliveries[collar.record.dev_eui].is_urgent


def test_slot_costs_only_what_an_idle_collar_would_lose():
    gateway = GatewayTable(DeliverySettings(max_downlinks_per_minute=6))["gateway"]
    gateway.expected_uplinks.add_uplink(ExpectedUplink(EPOCH + 10, EPOCH + 20, 0, 1, False, True), EPOCH)
    costs_s = []
    for index in range(6):
        costs_s.append(gateway.estimate_slot_cost_s(EPOCH + 6, EPOCH))
        gateway.schedule.add_frame(Frame(EPOCH + index, 0.1, 0, (0, 7), is_multicast=False))
    assert costs_s == [0] * 5 + [IDLE_INTERVAL_S]


def test_set_ups_do_not_overload_a_busy_downlink_consumer():
    herd = Herd("fleet.collar_count=900", "fleet.gateway_count=12", "network_server.downlink_task_s=0.5")
    herd.advance(-5800)
    assert herd.run.cell._server._consumer_free_s < -5800 + 5
    assert sum(map(bool, herd.list_labels())) > 100


def test_server_that_sends_nothing_gets_no_more_items_than_its_gateways_can_send():
    herd = Herd("collar.group_fraction=0", "fleet.collar_count=300", "warmup_s=600").advance(-1)
    herd.reconciler.downlinks.sent_events.record_event()
    herd.run.cell._server.submit_downlink_task = lambda _: None
    assign_release(herd)
    herd.run._run_events(300)
    assert 0 < sum(bool(herd.run.cell.get_queue(collar.record.dev_eui)) for collar in herd.collars) < 100
