"""What the members of a group will accept in one round, from their reports and the frames sent since.

A member listens whether or not its uplink was heard, so an unheard one counts with a probability.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from functools import cache
from itertools import islice

from msgspec import Struct

from cuesta.delivery_states import WaitingReason
from cuesta.protocol.v3.bursts import ROUND_MS, ROUNDS_PER_CYCLE
from cuesta.reconciler.groups.late_setups import awaits_late_setups
from cuesta.reconciler.groups.member_belief import MemberBelief, ReportLoss
from cuesta.reconciler.groups.member_transfer import MAX_MISS_COUNT, MemberTransfer
from cuesta.reconciler.groups.messages import (
    GroupMessages,
    OutgoingMessage,
    can_share_body,
    estimate_fragment_count,
)
from cuesta.reconciler.groups.roster import CYCLE_S, GroupState, Member, Roster
from cuesta.reconciler.transfers.delivery import Delivery

# Each burst in which a member was not heard multiplies the probability that it is in reach by this factor.
UNHEARD_WEIGHT = 0.7
COMPACT_UNHEARD_WEIGHT = 0.95  # Most reports of a compact group's transfer collide.
# These exceed the mean losses, because one member's reports tend to be lost together.
REPORT_LOSS = ReportLoss(progress=0.3, other=0.3)
COMPACT_REPORT_LOSS = ReportLoss(progress=0.95, other=0.8)
MIN_NEED_PROBABILITY = 0.01
MIN_PROMPT_PROBABILITY = 0.3  # This applies between idle rounds, where a later round may suit more members.
ATTACKED_WEIGHT = 0.15  # The probability that a frame reaches a member beside forged ones.
UNICAST_LOSS = 0.15  # The probability that a member whose uplink got an answer still opens the group windows.
REPEATED_UNICAST_LOSS = 0.6  # The same after a miss, because loss comes in bursts
MISS_WEIGHT = 0.85  # Each miss beyond MAX_MISS_COUNT multiplies the value of a frame by this factor.
MAX_PROMPT_COUNT = 2  # This applies to each cycle.
PROMPTED_ACKNOWLEDGEMENT_COUNT = 4  # Only the members whose receipts were lost send these.
ACKNOWLEDGEMENT_COUNT = 2  # A repeated receipt costs no downlink, unlike the prompt that it saves.
TYPICAL_LOSS = 0.1  # The share of frames that are lost although their signal is strong enough.
MAX_UNICAST_MEMBER_COUNT = 2  # For so few members, unicast is both shorter and cheaper.
_MAX_SILENCE_S = 12 * CYCLE_S
_TIMESTAMP_TOLERANCE_S = 5.0


class Need(Struct, gc=False):
    """A frame of `message` in the next window would advance a member."""

    transfer: MemberTransfer
    message: OutgoingMessage
    probability: float
    delay_s: float  # Without the frame, the member waits this much longer.
    needs_data: bool = True  # Otherwise it has finished, and its receipts were lost.
    arrival: float = 0.0  # The probability that one of the round's frames has met the need

    @property
    def stake_s(self) -> float:
        return self.probability * (1 - self.arrival) * self.delay_s


class GroupDemand:
    def __init__(self, state: GroupState, roster: Roster, deliveries: Mapping[str, Delivery]) -> None:
        self._state = state
        self._deliveries = deliveries
        self._is_compact = state.group.schedule.is_compact
        # On full channels, repeated receipts would collide with more than they recover.
        self._acknowledgement_count = 1 if self._is_compact else ACKNOWLEDGEMENT_COUNT
        self._unheard_weight = COMPACT_UNHEARD_WEIGHT if self._is_compact else UNHEARD_WEIGHT
        self._messages = GroupMessages(state, roster, deliveries)
        self._transfers: dict[str, MemberTransfer] = {}  # The key is the DevEUI.
        self._needs: list[Need] = []  # Those of the latest round

    def find_transfer(self, member: Member, now: float) -> MemberTransfer | None:
        """Return None unless group frames can carry the member's delivery."""
        delivery = self._deliveries.get(member.dev_eui)
        if not (
            delivery
            and member.has_joined(delivery.collar)
            and now - delivery.collar.uplink_at < _MAX_SILENCE_S
            and can_share_body(delivery)
            and not awaits_late_setups(self._state, member, delivery, now)
        ):
            return None
        transfer = self._transfers.get(member.dev_eui)
        if transfer is None or transfer.delivery is not delivery:
            transfer = self._transfers[member.dev_eui] = MemberTransfer(member, delivery)
        return transfer

    def list_transfers(self, now: float) -> list[MemberTransfer]:
        return [transfer for member in self._state.members if (transfer := self.find_transfer(member, now))]

    def apply_report(self, transfer: MemberTransfer, round_index: int) -> None:
        progress, plan = transfer.collar.group_progress, transfer.delivery.body_plan
        message = self._messages.find_message(progress.message_id, plan, round_index) if progress else None
        transfer.apply_report(message)
        if progress and progress.missing_count and not message:  # The coordinator records each failure.
            self._state.record_forgery(transfer.collar.uplink_at)

    def prefers_unicast(self, transfer: MemberTransfer) -> bool:
        """Return whether frames are forged, or so few members await the version that unicast is faster."""
        if self._state.is_attacked(transfer.collar.uplink_at):
            return True
        if transfer.held_count and not transfer.delivery.has_group_body:
            return False
        version = transfer.delivery.assignment.version
        deliveries = (self._deliveries.get(member.dev_eui) for member in self._state.members)
        waiting = (delivery for delivery in deliveries if delivery and delivery.assignment.version == version)
        return next(islice(waiting, MAX_UNICAST_MEMBER_COUNT, None), None) is None

    def count_missing_fragments(self, transfer: MemberTransfer) -> int:
        """Return how many rounds the member needs, if it takes all frames that were sent since its report."""
        if transfer.message and (transfer.held_count or transfer.sent_rounds):
            return transfer.message.divided.fragment_count - transfer.held_count - len(transfer.sent_rounds)
        return estimate_fragment_count(transfer.delivery.body_plan, len(self._state.members))

    def list_needs(self, round_index: int, now: float) -> list[Need]:
        """Call once, after the burst of `round_index`."""
        self._end_round()
        listeners = [
            (transfer, probability)
            for transfer in self.list_transfers(now)
            if not transfer.has_failed and (probability := self._predict_listening(transfer, round_index))
        ]
        self._select_messages([transfer for transfer, _ in listeners], round_index)
        self._needs = [
            need
            for transfer, probability in listeners
            if transfer.message
            for need in self._build_needs(transfer, transfer.message, probability, round_index)
        ]
        return self._needs

    def filter_needs(self, needs: list[Need], now: float) -> list[Need]:
        """Omit the needs whose delivery or message an edit has superseded since the burst."""
        is_current = cache(self._messages.is_current)
        return [
            need
            for need in needs
            if self.find_transfer(need.transfer.member, now) is need.transfer and is_current(need.message)
        ]

    def _end_round(self) -> None:
        arrivals = {(need.transfer.member.dev_eui, need.needs_data): need.arrival for need in self._needs}
        for dev_eui, transfer in self._transfers.items():
            if transfer.belief and transfer.message:
                transfer.belief.end_round(
                    arrivals.get((dev_eui, True), 0.0),
                    arrivals.get((dev_eui, False), 0.0),
                    transfer.message.acknowledgement_count,
                    PROMPTED_ACKNOWLEDGEMENT_COUNT,
                )

    def _build_needs(
        self, transfer: MemberTransfer, message: OutgoingMessage, probability: float, round_index: int
    ) -> Iterator[Need]:
        probability *= MISS_WEIGHT ** max(transfer.miss_count - MAX_MISS_COUNT, 0)
        if self._state.is_attacked(transfer.collar.uplink_at):
            probability *= ATTACKED_WEIGHT
        is_idle_round = round_index % ROUNDS_PER_CYCLE == 0
        if belief := transfer.belief:
            belief.record_unheard_burst(
                is_idle_round, COMPACT_REPORT_LOSS if self._is_compact else REPORT_LOSS
            )
        else:
            missing_count = message.divided.fragment_count - transfer.held_count
            belief = transfer.belief = MemberBelief(missing_count, transfer.is_polling)
        if (unfinished := belief.unfinished_probability) >= MIN_NEED_PROBABILITY:
            idle_share = belief.idle_probability / unfinished
            delay_s = idle_share * CYCLE_S + (1 - idle_share) * ROUND_MS / 1000
            yield Need(transfer, message, probability * unfinished, delay_s)
        if self._is_prompt_due(transfer, belief.last_receipt_probability, is_idle_round):
            yield Need(
                transfer, message, probability * belief.last_receipt_probability, CYCLE_S, needs_data=False
            )

    def _is_prompt_due(
        self, transfer: MemberTransfer, last_receipt_probability: float, is_idle_round: bool
    ) -> bool:
        """A compact group's first prompt awaits an idle round. Until then, transfers fill the channels."""
        if is_idle_round:
            return last_receipt_probability >= MIN_NEED_PROBABILITY
        prompt_count = len(transfer.prompted_rounds)
        if prompt_count >= MAX_PROMPT_COUNT or (self._is_compact and not prompt_count):
            return False
        return last_receipt_probability >= MIN_PROMPT_PROBABILITY

    def _predict_listening(self, transfer: MemberTransfer, round_index: int) -> float:
        """Return the probability that the member opens the round's windows, and count an unheard burst."""
        heard_before_ms = round(1000 * (transfer.collar.uplink_at + _TIMESTAMP_TOLERANCE_S))
        if self._state.group.schedule.find_next_round(heard_before_ms) > round_index:
            if transfer.delivery.waiting_reason is not WaitingReason.DOWNLINK_QUEUED:
                return 1.0
            return REPEATED_UNICAST_LOSS if transfer.miss_count else UNICAST_LOSS
        has_recent_frame = round_index - 1 in transfer.sent_rounds
        if round_index % ROUNDS_PER_CYCLE == 0:
            if not has_recent_frame:
                # A member that was sent every fragment gets further prompts. Any other starts again.
                missing_count = self.count_missing_fragments(transfer)
                kept_count = len(transfer.sent_rounds) + missing_count if missing_count <= 0 else 0
                transfer.sent_rounds = frozenset(sorted(transfer.sent_rounds)[:kept_count])
                transfer.prompted_rounds = frozenset()
                transfer.unheard_count = min(transfer.unheard_count, 1)
        elif not (transfer.sent_rounds or transfer.is_polling):
            return 0.0
        transfer.unheard_count += 1
        return self._unheard_weight**transfer.unheard_count

    def _select_messages(self, transfers: list[MemberTransfer], round_index: int) -> None:
        """A member continues its message. The others join one that is in progress, or get a new one."""
        is_current = cache(self._messages.is_current)
        started: dict[OutgoingMessage, None] = {}
        unstarted = []
        for transfer in transfers:
            if (
                transfer.message
                and (transfer.held_count or transfer.sent_rounds)
                and is_current(transfer.message)
            ):
                started[transfer.message] = None
            else:
                unstarted.append(transfer)
        by_body = defaultdict(list)
        for transfer in unstarted:
            plan = transfer.delivery.body_plan
            suitable = (
                message
                for message in started
                if message.member_bitmap & transfer.member.bit and message.content == plan.content
            )
            transfer.select_message(next(suitable, None))
            if transfer.message is None:
                by_body[plan.encoded, plan.content].append(transfer)
        for sharing in by_body.values():
            listeners = [(transfer.member, transfer.collar) for transfer in sharing]
            if message := self._messages.create_message(sharing[0].delivery.body_plan, listeners):
                message.first_round = round_index
                message.acknowledgement_count = self._acknowledgement_count
                for transfer in sharing:
                    transfer.select_message(message if message.member_bitmap & transfer.member.bit else None)
