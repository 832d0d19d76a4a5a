"""Judges from the test frames whether collars hear group frames.

Unicast is slower for collars that report in bursts. So a member that hears no group frame leaves its group
for a day. If many miss their first tests, as with poor clocks, the others have passed only by chance, and the
whole ranch leaves.
"""

from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.roster import Member
from cuesta.reconciler.links.recent_mean import RecentMean

_SUSPENSION_S = 86_400.0
SUSPICIOUS_TEST_COUNT = 3
# Loss comes in bursts, and a collar on a weak link needs its group most (journal/sharing-a-full-gateway.md).
_MAX_FAILED_TEST_COUNT = 16
_MAX_FAILED_FRACTION = 0.25
_MIN_SAMPLE_COUNT = 20
_SAMPLE_LIMIT = 50


class Trials:
    def __init__(self, gateways: GatewayTable) -> None:
        self._gateways = gateways
        self.suspended_until = 0.0  # The whole ranch is suspended until this time.
        self._failed_fraction = RecentMean()  # These members have missed their first SUSPICIOUS_TEST_COUNT.

    @property
    def has_results(self) -> bool:
        """Return whether enough members were tested to show that the ranch's collars hear group frames."""
        return self._failed_fraction.sample_count >= _MIN_SAMPLE_COUNT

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
        test_count = len(member.failed_gateway_ids)
        if test_count <= SUSPICIOUS_TEST_COUNT and (has_passed or test_count == SUSPICIOUS_TEST_COUNT):
            self._record_result(has_passed, self._gateways[frame.gateway_id].frame_gap.value, now)
        if has_passed or test_count >= _MAX_FAILED_TEST_COUNT:
            member.failed_gateway_ids = ()
            if not has_passed:
                member.suspended_until = now + _SUSPENSION_S

    def _record_result(self, has_passed: bool, frame_gap: float, now: float) -> None:
        """Weak links lose test frames as often as uplinks, which says nothing about the clocks."""
        fraction = self._failed_fraction
        fraction.add_sample(not has_passed, _SAMPLE_LIMIT)
        max_fraction = _MAX_FAILED_FRACTION + 1 - 1 / frame_gap
        if fraction.sample_count >= _MIN_SAMPLE_COUNT and fraction.value > max_fraction:
            self.suspended_until = now + _SUSPENSION_S
            self._failed_fraction = RecentMean()
