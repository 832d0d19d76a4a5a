"""The delivery of one assignment to one collar: its encoding, the next fragment, and when to back off.

The next fragment follows from the collar's report alone, never from a record of what was sent.
"""

from functools import cache

from msgspec import Struct

from cuesta.delivery_states import WaitingReason
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import (
    MAX_FRAGMENT_BYTES,
    TIMED_HINT_BYTES,
    PollHint,
    Transfer,
    TransferPlan,
    remove_timing,
)
from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.protocol.records import Condition
from cuesta.protocol.report import NO_TRANSFER, TransferSection, TransferState
from cuesta.protocol.v3.group_messages import plan_completion
from cuesta.reconciler.airtime.gateways import Gateway
from cuesta.reconciler.collars.challenges import build_storage_challenge, plan_challenge
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.scheduling.expected_uplinks import ExpectedUplink
from cuesta.reconciler.settings import EncodingName
from cuesta.reconciler.transfers.handover_forms import needs_active_version
from cuesta.reconciler.transfers.target_selection import StorageChallenge
from cuesta.reconciler.transfers.transfer_planning import plan_delivery

# A collar counts as deaf once this many downlinks should have reached it. Counting expected arrivals and not
# attempts gives a weak collar as many more attempts as its link needs.
_DEAF_ARRIVAL_COUNT = 7.0
_CHALLENGE_ARRIVAL_COUNT = 2.0
_MAX_REPORTS_WITHOUT_ACTIVE = 3  # Small reports take their sections in turn.
_MIN_SUCCESS_PROBABILITY = 0.2
_KEY_MISMATCH_FAILURE_COUNT = 2
_SCHEDULED_LEAD_S = 7200.0
# A burst of loss ends, and deafness does not. A flagged collar gets every attempt until this many.
_MAX_BURST_ARRIVAL_COUNT = 24.0
# A backoff proportional to the time without progress delays a misjudged collar by at most this fraction.
_BACKOFF_FRACTION = 0.25
_MIN_BACKOFF_S = 60.0
_MAX_BACKOFF_S = 3600.0


class Delivery(Struct, gc=False):
    collar: CollarState
    assignment: Assignment
    encoding: EncodingName
    condition: Condition | None = None
    retry_at: float = 0.0
    waiting_reason: WaitingReason = WaitingReason.AWAITING_REPORT
    gateway: Gateway | None = None  # This gateway hears the collar best.
    missing_count: int = 0
    expected_uplinks: tuple[ExpectedUplink, ...] = ()  # The collar's next uplink at each gateway.
    has_group_body: bool = False  # Group frames have given the collar the body, so it lacks only a checksum.
    _plan: TransferPlan | None = None
    _payload_limit: int = MAX_FRAGMENT_BYTES
    _progress: TransferSection = NO_TRANSFER
    _expected_arrival_count: float = 0.0
    # At this time, the first of the lost downlinks was found to have had no effect.
    _first_loss_at: float = 0.0
    _checksum_failure_count: int = 0
    _condition_since: float = 0.0
    _inherited_queued_at: float = 0.0
    _inherits_urgency: bool = False
    _sends_challenge: bool = False
    # This was `_expected_arrival_count` at the answer to the challenge.
    _answer_arrival_count: float | None = None

    @property
    def plan(self) -> TransferPlan:
        """Return what unicast sends."""
        return (
            plan_completion(self.body_plan) if self.has_group_body and self.carries_moves else self.body_plan
        )

    @property
    def body_plan(self) -> TransferPlan:
        if self._sends_challenge or type(self.assignment) is StorageChallenge:
            return plan_challenge(build_storage_challenge(self.collar.record))
        if self._plan is None:
            self._plan = self._build_plan()
        return self._plan

    def _build_plan(self) -> TransferPlan:
        return plan_delivery(self.collar, self.assignment, self.encoding, self._payload_limit)

    @property
    def carries_moves(self) -> bool:
        """Return whether `plan` is a body of moves, and no notice or probe for this collar alone."""
        return type(self.assignment) is Assignment and not self._sends_challenge

    @property
    def has_failed(self) -> bool:
        """Return whether the collar has reported that a unicast body of this version has failed."""
        return self._progress.state >= TransferState.DELTA_FAILED

    @property
    def is_ignored(self) -> bool:
        """Return whether the collar has answered the challenge, and then taken none of many fragments."""
        start = self._answer_arrival_count
        return start is not None and self._expected_arrival_count - start >= _DEAF_ARRIVAL_COUNT

    @property
    def accepts_timed_hint(self) -> bool:
        """Return whether the collar honours a timed hint, and TIMED_HINT_BYTES fit beside the payload."""
        is_supported = self.collar.capabilities.timed_hints
        return is_supported and self.plan.payload_bytes + TIMED_HINT_BYTES <= self._payload_limit

    def build_payload(self, fragment_index: int, hint: PollHint) -> bytes:
        record = self.collar.record
        if not ((hint.next_uplink_s or hint.lowers_power) and self.accepts_timed_hint):
            hint = remove_timing(hint)
        return self.plan.build_payload(record.key, record.dev_eui, fragment_index, hint)

    @property
    def queued_at(self) -> float:
        """Return the time from which this delivery counts as waiting. A move due tomorrow can wait."""
        assigned_at = self._inherited_queued_at or self.assignment.assigned_at
        return max(assigned_at, (self.assignment.activate_at or 0) - _SCHEDULED_LEAD_S)

    @property
    def is_urgent(self) -> bool:
        """A collar that has missed an urgent edit still enforces the fence which that edit was to end."""
        return self.assignment.urgent or self._inherits_urgency

    @property
    def has_started(self) -> bool:
        return self.missing_count < self.plan.transfer.fragment_count

    def inherit_queue_position(self, previous: "Delivery") -> None:
        """Keep the waiting time of a superseded edit, so that a redraw does not queue behind later herds."""
        is_redraw = previous.assignment.activate_at is None and self.assignment.activate_at is None
        if (
            is_redraw
            and previous.condition is None
            and self.collar.active_version < previous.assignment.version
        ):
            self._inherited_queued_at = previous.queued_at
            self._inherits_urgency = previous.is_urgent

    def withdraw_expected_uplinks(self) -> None:
        for uplink in self.expected_uplinks:
            uplink.latest_at = 0.0
        self.expected_uplinks = ()

    def list_missing_fragments(self, transfer: Transfer) -> tuple[int, ...]:
        bitmap = self._progress.bitmap if self._progress.transfer == transfer else 0
        return _list_missing_indices(bitmap, transfer.fragment_count)

    def set_payload_limit(self, payload_limit: int) -> None:
        """A lower limit may restart the transfer, so a higher one applies only before it has started."""
        if payload_limit < self._payload_limit or not self._progress.bitmap:
            self._payload_limit = payload_limit
            self._plan = None

    def apply_progress(self, sent_success_probability: float | None, now: float) -> None:
        """Evaluate a new report. `sent_success_probability` is None if nothing was sent since the last."""
        self.has_group_body = False
        progress = self.collar.progress
        if not progress.transfer or progress.transfer.version != self.assignment.version:
            # A small report can omit the section that shows a failure, which then still holds.
            is_omitted = not progress.transfer and self.collar.reported_transfer == self._progress.transfer
            progress = self._progress if is_omitted and self.has_failed else NO_TRANSFER
        has_changed = progress != self._progress
        self._progress = progress
        is_stalled = not (has_changed or progress.transfer)
        self._update_challenge(is_stalled, was_sent=sent_success_probability is not None)
        if is_stalled and self._hides_active_section():
            self.retry_at = max(self.retry_at, now + 1)
        if progress.state >= TransferState.DELTA_FAILED and self.encoding == EncodingName.DELTA:
            self.encoding = EncodingName.COMPACT
        self._renew_plan()
        if has_changed:
            self._expected_arrival_count = self.retry_at = 0.0
            self._checksum_failure_count += progress.state is TransferState.CHECKSUM_FAILED
            if self.condition is Condition.NOT_RECEIVING:
                self.condition = None
        elif sent_success_probability is not None:
            if not self._expected_arrival_count:
                self._first_loss_at = now
            self._expected_arrival_count += max(sent_success_probability, _MIN_SUCCESS_PROBABILITY)
        if self._seems_deaf(now):
            self.flag_not_receiving(now)
        if has_changed or sent_success_probability is not None:
            self._update_backoff(now)
        if needs_active_version(self.collar, self.assignment):
            self.retry_at = max(self.retry_at, now + 1)

    def _update_backoff(self, now: float) -> None:
        is_challenge_over = self._answer_arrival_count is None or self.is_ignored
        if self._shows_key_mismatch():
            self._back_off(Condition.KEY_MISMATCH, now)
        elif self._expected_arrival_count >= _MAX_BURST_ARRIVAL_COUNT and is_challenge_over:
            self._back_off(Condition.NOT_RECEIVING, now)

    def flag_not_receiving(self, now: float) -> None:
        if self.condition is None:
            self.condition = Condition.NOT_RECEIVING
            self._condition_since = now

    def _seems_deaf(self, now: float) -> bool:
        """A backlog gives a collar few attempts, so fewer suffice after as long as all would have taken."""
        is_overdue = now >= self._first_loss_at + _DEAF_ARRIVAL_COUNT * IDLE_INTERVAL_S
        return self._expected_arrival_count >= (
            _CHALLENGE_ARRIVAL_COUNT if is_overdue else _DEAF_ARRIVAL_COUNT
        )

    def _renew_plan(self) -> None:
        """Once the collar holds a part of the body, only the checksum that it still lacks may change.

        From then on the collar ignores older fragments, so its report has settled the implied predecessor.
        """
        plan, progress = self._plan, self._progress
        if not (progress.bitmap and plan and plan.transfer == progress.transfer):
            self._plan = None
        elif progress.bitmap.bit_length() * plan.data_bytes <= len(plan.encoded):
            renewed = self._build_plan()
            if (renewed.transfer, renewed.encoded) == (plan.transfer, plan.encoded):
                self._plan = renewed

    def _shows_key_mismatch(self) -> bool:
        """A collar repeats a failure until a fragment arrives, so an unchanged report is no new failure."""
        transfer = self._progress.transfer
        if not transfer or self._progress.state is not TransferState.CHECKSUM_FAILED:
            return False
        # A body of one fragment fails again without any change in the report.
        return self._checksum_failure_count >= _KEY_MISMATCH_FAILURE_COUNT or (
            transfer.fragment_count == 1 and self._expected_arrival_count >= _DEAF_ARRIVAL_COUNT
        )

    def _hides_active_section(self) -> bool:
        """A collar acknowledges each downlink of a version that it holds, which can fill a small report."""
        collar = self.collar
        return (
            collar.reports_without_active > _MAX_REPORTS_WITHOUT_ACTIVE
            and collar.progress.state is not TransferState.RECEIVING
            and self._expected_arrival_count >= _CHALLENGE_ARRIVAL_COUNT
            and not isinstance(self.assignment, StorageChallenge)  # It ends with the answer.
        )

    def _update_challenge(self, is_stalled: bool, was_sent: bool) -> None:
        """Send the challenge in place of every second fragment, until the collar answers either."""
        collar = self.collar
        if not (is_stalled and collar.may_ignore_versions()):
            self._sends_challenge = False
            self._answer_arrival_count = None
        elif collar.reported_transfer != build_storage_challenge(collar.record):
            is_needed = self._expected_arrival_count >= _CHALLENGE_ARRIVAL_COUNT
            self._sends_challenge = is_needed and self._sends_challenge != was_sent
            self._answer_arrival_count = None
        elif self._answer_arrival_count is None:
            self._sends_challenge, self._answer_arrival_count = False, self._expected_arrival_count

    def _back_off(self, condition: Condition, now: float) -> None:
        if self.condition is not condition:
            self.condition = condition
            self._condition_since = now
        backoff_s = _BACKOFF_FRACTION * (now - self._condition_since)
        self.retry_at = now + min(max(backoff_s, _MIN_BACKOFF_S), _MAX_BACKOFF_S)


@cache
def _list_missing_indices(bitmap: int, fragment_count: int) -> tuple[int, ...]:
    indices = range(fragment_count)
    # A full bitmap is impossible in a genuine report, so it counts as empty.
    return tuple(index for index in indices if not bitmap >> index & 1) or tuple(indices)
