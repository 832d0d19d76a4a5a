"""Group delivery through gateways that cannot time a frame, or that refuse it."""

import pytest
from msgspec.structs import replace

from cuesta.protocol.bursts import ROUNDS_PER_CYCLE
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.simulator.in_process import EPOCH
from tests.reconciler.test_groups import SETTLED_S, Herd


def remove_gps(herd):
    for gateway in herd.run.cell._radio.gateways.values():
        gateway.layout = replace(gateway.layout, has_gps=False)


def find_idle_burst_s(herd, earliest_s):
    schedule = next(iter(herd.roster.groups.values())).group.schedule
    round_index = schedule.find_next_round(round(1000 * (EPOCH + earliest_s)))
    return schedule.get_start_ms(round_index + -round_index % ROUNDS_PER_CYCLE) / 1000 - EPOCH


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_first_burst_after_a_loss_of_gps_time_gets_unicast(dialect):
    herd = Herd("fleet.collar_count=6", f"network_server.dialect={dialect}")
    burst_s = find_idle_burst_s(herd.advance(SETTLED_S), SETTLED_S + 100)
    herd.advance(burst_s - 50)
    remove_gps(herd)
    for collar in herd.collars:
        herd.change_record(collar, assignments=(Assignment(1, NO_FENCE),))
    herd.advance(burst_s + 60)
    assert {collar.record.confirmed_version for collar in herd.collars} == {1}


def test_members_leave_a_group_that_no_gateway_can_serve():
    herd = Herd().advance(SETTLED_S - 1000)
    remove_gps(herd)
    assert all(herd.advance(SETTLED_S).list_labels())
    assert not any(herd.advance(-1).list_labels())
