"""The waiting reason of a delivery trace."""

from cuesta.lorawan.events import DownlinkFailed, FailureKind
from cuesta.protocol.fence import Assignment
from tests.reconciler.harness import Ranch
from tests.support.fences import create_paddock


def test_trace_does_not_blame_airtime_for_a_gateway_that_failed_to_transmit():
    ranch = Ranch()
    collar = ranch.add_collar(Assignment(1, create_paddock(1)))
    assert ranch.request_payload(collar)
    ranch.handle_event(DownlinkFailed(collar.dev_eui, ranch.now + 0.3, "TX_FREQ", FailureKind.GATEWAY))
    trace = ranch.reconciler.build_trace(collar.dev_eui)
    assert (trace.waiting_reason, trace.downlinks[0].error) == ("gateway_failed", "TX_FREQ")
