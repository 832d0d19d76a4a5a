"""Group delivery through gateways that cannot time a frame, or that refuse it."""

import pytest
from msgspec.structs import replace

from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.simulator.world.network_server.multicast import MulticastScheduler
from tests.reconciler.test_groups import COLLAR_COUNT, SETTLED_S, Herd, find_idle_burst_s, record_frames


def remove_gps(herd):
    for gateway in herd.run.cell._radio.gateways.values():
        gateway.layout = replace(gateway.layout, gps_time_error_s=None)


def assign_release(herd):
    for collar in herd.collars:
        herd.change_record(collar, assignments=(Assignment(1, NO_FENCE),))


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_first_burst_after_a_loss_of_gps_time_gets_unicast(dialect):
    herd = Herd("fleet.collar_count=6", f"network_server.dialect={dialect}")
    burst_s = find_idle_burst_s(herd.advance(SETTLED_S), SETTLED_S + 100)
    herd.advance(burst_s - 50)
    remove_gps(herd)
    assign_release(herd)
    herd.advance(burst_s + 60)
    assert {collar.record.confirmed_version for collar in herd.collars} == {1}


def test_members_leave_a_group_that_no_gateway_can_serve(two_groups):
    herd = Herd().advance(SETTLED_S - 1000)
    for gateway in herd.run.cell._radio.gateways.values():
        gateway.role = "packet_broker"
    assert all(herd.advance(SETTLED_S).list_labels())
    assert not any(herd.advance(-1).list_labels())


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_refused_frame_is_repeated_in_the_same_round_through_another_gateway(dialect, monkeypatch):
    herd = Herd("fleet.collar_count=12", "fleet.gateway_count=2", f"network_server.dialect={dialect}")
    burst_s = find_idle_burst_s(herd.advance(SETTLED_S), SETTLED_S + 100)
    herd.advance(burst_s - 50)
    frames = record_frames(herd)
    transmit_frame = MulticastScheduler._transmit_frame

    def refuse_first_gateway(scheduler, gateway, request, start_s):
        is_refused = request.gateway_ids == frames[0].gateway_ids
        return "INTERNAL_ERROR" if is_refused else transmit_frame(scheduler, gateway, request, start_s)

    monkeypatch.setattr(MulticastScheduler, "_transmit_frame", refuse_first_gateway)
    assign_release(herd)
    herd.advance(burst_s + 75)
    assert len({frame.gateway_ids for frame in frames}) == 2
    assert {collar.record.confirmed_version for collar in herd.collars} == {1}
    refused = herd.reconciler.downlinks.get_queue(f"group-{frames[0].session.address:08X}").downlinks
    assert [downlink.downlink_id for downlink in refused if downlink.error][:1] == [frames[0].downlink_id]


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_report_after_refused_frames_gets_unicast(dialect, monkeypatch):
    herd = Herd("fleet.collar_count=6", f"network_server.dialect={dialect}")
    burst_s = find_idle_burst_s(herd.advance(SETTLED_S), SETTLED_S + 100)
    herd.advance(burst_s - 50)
    monkeypatch.setattr(MulticastScheduler, "_transmit_frame", lambda *_: "INTERNAL_ERROR")
    assign_release(herd)
    herd.advance(burst_s + 400)
    assert any(collar.record.confirmed_version for collar in herd.collars)


def test_gateway_with_inexact_gps_time_is_replaced_by_its_neighbour(monkeypatch):
    herd = Herd("fleet.gateway_count=2")
    frames = record_frames(herd)
    transmit_frame = MulticastScheduler._transmit_frame

    def delay_best_gateway(scheduler, gateway, request, start_s):
        delay_s = 0.1 * (request.gateway_ids == frames[0].gateway_ids)
        return transmit_frame(scheduler, gateway, request, start_s + delay_s)

    monkeypatch.setattr(MulticastScheduler, "_transmit_frame", delay_best_gateway)
    assert all(herd.advance(-1).list_labels())
    assert herd.deliver_edit().latency_s.max < 420


def test_group_frames_at_low_power_still_fit_between_the_windows():
    assert Herd(downlink_tx_power_dbm=14).deliver_edit().groups.assignment_count == COLLAR_COUNT
