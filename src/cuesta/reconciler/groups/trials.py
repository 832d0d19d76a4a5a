"""Judges from the test frames whether collars hear group frames.

Unicast is slower for collars that report in bursts. So a member that hears no group frame leaves its group
for a day. If many do, as with poor clocks, the others have passed only by chance, and the whole ranch leaves.
"""

from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.roster import Member
from cuesta.reconciler.links.recent_mean import RecentMean

_SUSPENSION_S = 86_400.0
_MAX_FAILED_TEST_COUNT = 3
_MAX_SUSPENDED_FRACTION = 0.3
_MIN_SAMPLE_COUNT = 20
_SAMPLE_LIMIT = 50


class Trials:
    def __init__(self, gateways: GatewayTable) -> None:
        self._gateways = gateways
        self.suspended_until = 0.0  # The whole ranch is suspended until this time.
        self._suspended_fraction = RecentMean()  # This is measured among the members whose tests have ended.

    def apply_report(self, member: Member, collar: CollarState, now: float) -> None:
        """Evaluate the test that followed the member's previous report, if there was one."""
        if collar.duration_without_status_s:
            return  # A small report can omit the result.
        frame, member.test_frame = member.test_frame, None
        if not (frame and frame.gateway_id) or frame.error:
            return
        has_passed = member.has_heard_group(collar)
        if has_passed or not (member.suspended_until or frame.gateway_id in member.failed_gateway_ids):
            self._gateways[frame.gateway_id].group_frames.record_test(frame.downlink_id, has_passed, now)
        member.failed_gateway_ids += (frame.gateway_id,)
        if has_passed or len(member.failed_gateway_ids) >= _MAX_FAILED_TEST_COUNT:
            self._end_tests(member, now, has_passed)

    def _end_tests(self, member: Member, now: float, has_passed: bool) -> None:
        member.failed_gateway_ids = ()
        if not has_passed:
            member.suspended_until = now + _SUSPENSION_S
        fraction = self._suspended_fraction
        fraction.add_sample(not has_passed, _SAMPLE_LIMIT)
        if fraction.sample_count >= _MIN_SAMPLE_COUNT and fraction.value > _MAX_SUSPENDED_FRACTION:
            self.suspended_until = now + _SUSPENSION_S
            self._suspended_fraction = RecentMean()
