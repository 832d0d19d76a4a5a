"""Known issues of delivery, as strict expected failures."""

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Assignment
from tests.reconciler.harness import Ranch
from tests.reconciler.test_real_networks import SF12, THREE_RANCHES, UNENFORCED, run_rollout
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug
from tests.support.fences import KEY, create_paddock


@mark_open_bug()
def test_a_rollout_behind_a_slow_chirpstack_queue_api_takes_at_most_5_hours():
    """P4: enqueues that miss their receive windows do not stall a rollout."""
    overrides = [] if IS_CONTROL else ["network_server.queue_api_delay_s=2"]
    report, _ = run_rollout(45, *UNENFORCED, *THREE_RANCHES, SF12, "max_duration_s=36000", *overrides)
    if report.latency_s.max > 5 * 3600:
        raise ViolationError(f"the last collar confirmed after {report.latency_s.max / 60:.0f} minutes")


@mark_open_bug()
def test_a_collar_that_is_rolled_back_during_small_reports_gets_its_fence_within_an_hour():
    """P4: a collar that receives every downlink gets its fence before it is overdue."""
    previous_fence, next_fence = create_paddock(1), create_paddock(2)
    ranch = Ranch()
    collar = ranch.add_collar(Assignment(1, previous_fence), capabilities=REFERENCE_CAPABILITIES)
    ranch.run_transfer(collar)
    rolled_back = Collar(collar.dev_eui, KEY)
    rolled_back.flash = collar.flash
    ranch.max_report_bytes = 51 if IS_CONTROL else 11
    move = Assignment(2, next_fence, previous_fingerprint=previous_fence.fingerprint)
    ranch.update_record(collar, assignments=(move,), held_fences=(previous_fence,))
    assigned_at = ranch.now
    while rolled_back.flash.active.version != move.version:
        assert ranch.now - assigned_at < 5 * 3600
        ranch.exchange_frames(rolled_back, after_s=300)
    if (latency_s := ranch.now - assigned_at) > 3600:
        raise ViolationError(f"the collar got its fence after {latency_s / 60:.0f} minutes")
