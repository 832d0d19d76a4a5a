"""Brings each collar's membership in line with the roster, by unicast set-ups."""

from msgspec import Struct
from msgspec.structs import replace

from cuesta.protocol.shared_key_groups import build_leave_payload
from cuesta.protocol.v3.commands import SetMembership, build_command_payload
from cuesta.protocol.v3.membership import Membership
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.coverage import GroupLinks
from cuesta.reconciler.groups.roster import CYCLE_S

# Loss comes in bursts. After this many failures, the collar is probably deaf or has another key.
_PROMPT_ATTEMPT_COUNT = 24
_MAX_RETRY_INTERVAL_S = 86_400.0
_MAX_UNKNOWN_LABEL_S = 4 * CYCLE_S


class _Attempts(Struct, gc=False):
    membership: Membership | None
    count: int = 0
    retry_at: float = 0.0


class Enrollment:
    def __init__(self, links: GroupLinks) -> None:
        self._links = links
        self._attempts: dict[str, _Attempts] = {}

    def build_setup(
        self, collar: CollarState, membership: Membership | None, now: float, is_renewal: bool = False
    ) -> bytes | None:
        """Return the set-up for `membership`; None if the collar has it, or if it is too early to retry.

        With `is_renewal`, a collar that has the membership gets it again, with the present count of windows.
        """
        dev_eui = collar.record.dev_eui
        # A weak link can lose every report of the label. A set-up then makes the collar report its new one.
        is_unknown = not collar.status and collar.duration_without_status_s < _MAX_UNKNOWN_LABEL_S
        label = collar.status.group_label if collar.status else 0
        if is_unknown or (label == (membership.group.label if membership else 0) and not is_renewal):
            self._attempts.pop(dev_eui, None)
            return None
        attempts = self._attempts.get(dev_eui)
        if attempts is None or attempts.membership != membership:
            attempts = self._attempts[dev_eui] = _Attempts(membership)
        # A small report can omit the label, although the set-up has arrived. One of protocol 3 has a new
        # label first, and repeats an unchanged one only every few hours.
        may_have_arrived = attempts.count and collar.duration_without_status_s and not collar.is_protocol_3
        if now < attempts.retry_at or may_have_arrived:
            return None
        if not collar.is_protocol_3:  # Its group has a shared key.
            return build_leave_payload(collar.record.key, dev_eui)
        if membership:
            schedule = replace(
                membership.group.schedule, window_count=self._links.count_windows(membership.group)
            )
            membership = replace(membership, group=replace(membership.group, schedule=schedule))
        counter = collar.take_command_counter(now)
        return build_command_payload(collar.record.key, dev_eui, counter, SetMembership(membership))

    def count_attempts(self, dev_eui: str) -> int:
        """Call after `build_setup` has returned a set-up."""
        return self._attempts[dev_eui].count

    def record_attempt(self, dev_eui: str, now: float) -> None:
        attempts = self._attempts[dev_eui]
        attempts.count += 1
        excess_count = max(attempts.count - _PROMPT_ATTEMPT_COUNT, 0)
        attempts.retry_at = now + min(CYCLE_S * excess_count**3, _MAX_RETRY_INTERVAL_S)

    def remove_collar(self, dev_eui: str) -> None:
        self._attempts.pop(dev_eui, None)
