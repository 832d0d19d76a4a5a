"""Only the backend's clock decides which move is due, and a move that has become due stays due."""

from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import decode_fragment
from tests.reconciler.harness import START, Ranch
from tests.support.fences import create_paddock

MOVE_TIME = int(START) + 100
PLAN = Assignment(1, create_paddock(1)), Assignment(2, create_paddock(2), MOVE_TIME)


def test_move_is_due_although_the_network_servers_timestamp_is_earlier():
    ranch = Ranch()
    collar = ranch.add_collar(*PLAN)
    uplink = ranch.build_uplink(collar, after_s=99.9)
    ranch.now = MOVE_TIME
    assert decode_fragment(ranch.request_payload(collar, uplink)).transfer.version == 2


def test_move_that_the_database_has_made_due_stays_due_on_a_node_whose_clock_is_behind():
    ranch = Ranch()
    collar = ranch.add_collar(*PLAN)
    ranch.update_record(collar, plan_time=MOVE_TIME)
    assert decode_fragment(ranch.request_payload(collar)).transfer.version == 2
