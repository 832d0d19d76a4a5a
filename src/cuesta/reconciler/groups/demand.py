"""What the members of a group will accept in one round, from their reports and the frames sent since.

A member listens whether or not its uplink was heard, so an unheard one counts with a probability.
"""

from collections.abc import Mapping

from msgspec import Struct

from cuesta.protocol.bursts import ROUNDS_PER_CYCLE
from cuesta.protocol.fragment import TransferPlan
from cuesta.protocol.group_fragment import fits_group_frame
from cuesta.protocol.report import TransferSection, TransferState
from cuesta.reconciler.groups.roster import CYCLE_S, GroupState, Member
from cuesta.reconciler.transfers.delivery import Delivery

# The probabilities that a member which was not heard in a burst listens and lacks a fragment.
UNHEARD_WEIGHT = 0.7
UNHEARD_REPEAT_WEIGHT = 0.3  # It has been sent everything, and a repeat at least asks for its receipt.
MAX_UNHEARD_ROUND_COUNT = 3  # After this many, a member is assumed to be idle again.
_MAX_SILENCE_S = 4 * CYCLE_S
_MAX_MISS_COUNT = 2
_TIMESTAMP_TOLERANCE_S = 5.0


class MemberTransfer(Struct, gc=False):
    """The group frames of one delivery."""

    delivery: Delivery
    progress: TransferSection  # As of the member's latest report.
    sent_bitmap: int = 0  # The fragments that have named the member since that report.
    last_named_round: int = 0
    last_gateway_id: str = ""
    miss_count: int = 0  # The consecutive reports that showed no effect of a frame.

    @property
    def needs_unicast(self) -> bool:
        return self.miss_count >= _MAX_MISS_COUNT

    def apply_report(self) -> None:
        progress = self.delivery.collar.progress
        if self.sent_bitmap:
            self.miss_count = self.miss_count + 1 if progress == self.progress else 0
        self.progress = progress
        self.sent_bitmap = 0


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
        self._transfers: dict[str, MemberTransfer] = {}

    def find_transfer(self, member: Member, now: float) -> MemberTransfer | None:
        """Return None unless group frames can carry the member's delivery."""
        delivery = self._deliveries.get(member.dev_eui)
        if delivery is None:
            return None
        collar = delivery.collar
        if not (
            member.has_heard_group(collar)
            and now - collar.uplink_at < _MAX_SILENCE_S
            and now >= delivery.retry_at
            and collar.progress.state is not TransferState.CHECKSUM_FAILED
            and delivery.carries_moves
            and fits_group_frame(self._state.group, delivery.plan)
        ):
            return None
        transfer = self._transfers.get(member.dev_eui)
        if transfer is None or transfer.delivery is not delivery:
            last_named_round = transfer.last_named_round if transfer else 0
            transfer = MemberTransfer(delivery, collar.progress, last_named_round=last_named_round)
            self._transfers[member.dev_eui] = transfer
        return transfer

    def list_transfers(self, now: float) -> list[tuple[Member, MemberTransfer]]:
        return [(member, each) for member in self._state.members if (each := self.find_transfer(member, now))]

    def list_needs(self, round_index: int, now: float) -> list[Need]:
        """Call after the burst of `round_index`."""
        schedule = self._state.group.schedule
        needs = []
        for member, transfer in self.list_transfers(now):
            collar, plan = transfer.delivery.collar, transfer.delivery.plan
            heard_round = (
                schedule.find_next_round(round(1000 * (collar.uplink_at + _TIMESTAMP_TOLERANCE_S))) - 1
            )
            missing_indices = transfer.delivery.list_missing_fragments(plan.transfer)
            is_polling = collar.progress.state is TransferState.RECEIVING
            if heard_round >= round_index:
                needs.append(Need(member, transfer, plan, missing_indices, 1.0, is_idle=not is_polling))
                continue
            is_polling |= transfer.last_named_round == round_index - 1
            last_certain_round = max(heard_round, round_index - round_index % ROUNDS_PER_CYCLE)
            if round_index - last_certain_round > (MAX_UNHEARD_ROUND_COUNT if is_polling else 0):
                continue
            if unsent_indices := tuple(
                index for index in missing_indices if not transfer.sent_bitmap >> index & 1
            ):
                needs.append(
                    Need(member, transfer, plan, unsent_indices, UNHEARD_WEIGHT, is_idle=not is_polling)
                )
            else:
                needs.append(
                    Need(member, transfer, plan, missing_indices, UNHEARD_REPEAT_WEIGHT, is_idle=True)
                )
        return needs
