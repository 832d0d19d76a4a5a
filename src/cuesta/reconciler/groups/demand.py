"""What the members of a group will accept in one round, from their reports and the frames sent since.

A member listens whether or not its uplink was heard, so an unheard one counts with a probability.
"""

from collections.abc import Mapping

from msgspec import Struct

from cuesta.protocol.bursts import ROUNDS_PER_CYCLE
from cuesta.protocol.fragment import TransferPlan
from cuesta.protocol.group_fragment import fits_group_frame
from cuesta.protocol.report import TransferState
from cuesta.reconciler.groups.member_transfer import MemberTransfer
from cuesta.reconciler.groups.roster import CYCLE_S, GroupState, Member
from cuesta.reconciler.transfers.delivery import Delivery

# This is the probability that a member which was not heard in a burst listens and lacks a fragment.
UNHEARD_WEIGHT = 0.7
MAX_UNHEARD_ROUND_COUNT = 3  # After this many, a member is assumed to be idle again.
_MAX_SILENCE_S = 12 * CYCLE_S
_TIMESTAMP_TOLERANCE_S = 5.0


class Need(Struct, gc=False):
    """Any one of `fragment_indices` would advance a member in the next window."""

    member: Member
    transfer: MemberTransfer
    plan: TransferPlan
    fragment_indices: tuple[int, ...]
    probability: float
    is_idle: bool  # Without a fragment now, the member does not listen again until the next cycle.


class GroupDemand:
    def __init__(self, state: GroupState, deliveries: Mapping[str, Delivery]) -> None:
        self._state = state
        self._deliveries = deliveries

    def find_transfer(self, member: Member, now: float) -> MemberTransfer | None:
        """Return None unless group frames can carry the member's delivery."""
        delivery = self._deliveries.get(member.dev_eui)
        if delivery is None:
            member.transfer = None
            return None
        collar = delivery.collar
        if not (
            member.has_heard_group(collar)
            and now - collar.uplink_at < _MAX_SILENCE_S
            and collar.uplink_at >= delivery.retry_at  # As in unicast, a backoff ends only at an uplink.
            and collar.progress.state is not TransferState.CHECKSUM_FAILED
            and delivery.carries_moves
            and fits_group_frame(self._state.group, delivery.plan)
        ):
            return None
        transfer = member.transfer
        if transfer is None or transfer.delivery is not delivery:
            last_named_round = transfer.last_named_round if transfer else 0
            transfer = MemberTransfer(delivery, last_named_round=last_named_round)
            member.transfer = transfer
        return transfer

    def list_transfers(self, now: float) -> list[tuple[Member, MemberTransfer]]:
        return [(member, each) for member in self._state.members if (each := self.find_transfer(member, now))]

    def list_needs(self, round_index: int, now: float) -> list[Need]:
        """Call after the burst of `round_index`."""
        needs = (
            self._find_need(member, transfer, round_index) for member, transfer in self.list_transfers(now)
        )
        return [need for need in needs if need]

    def _find_need(self, member: Member, transfer: MemberTransfer, round_index: int) -> Need | None:
        collar, plan = transfer.delivery.collar, transfer.delivery.plan
        missing_indices = transfer.delivery.list_missing_fragments(plan.transfer)
        is_polling = collar.progress.state is TransferState.RECEIVING
        heard_before_ms = round(1000 * (collar.uplink_at + _TIMESTAMP_TOLERANCE_S))
        heard_round = self._state.group.schedule.find_next_round(heard_before_ms) - 1
        if heard_round >= round_index:
            return Need(member, transfer, plan, missing_indices, 1.0, is_idle=not is_polling)
        unsent_indices = tuple(index for index in missing_indices if not transfer.sent_bitmap >> index & 1)
        idle_round = round_index - round_index % ROUNDS_PER_CYCLE
        if round_index == idle_round:
            return Need(
                member, transfer, plan, unsent_indices or missing_indices, UNHEARD_WEIGHT, not is_polling
            )
        is_polling |= transfer.last_named_round == round_index - 1
        if is_polling and round_index - max(heard_round, idle_round) <= MAX_UNHEARD_ROUND_COUNT:
            return Need(member, transfer, plan, unsent_indices, UNHEARD_WEIGHT, is_idle=False)
        return None
