"""What group frames have achieved for one member's delivery."""

from msgspec import Struct

from cuesta.protocol.report import TransferState
from cuesta.protocol.v3.bursts import ROUNDS_PER_CYCLE
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.member_belief import MemberBelief
from cuesta.reconciler.groups.messages import OutgoingMessage
from cuesta.reconciler.groups.roster import Member
from cuesta.reconciler.groups.trials import SUSPICIOUS_TEST_COUNT
from cuesta.reconciler.transfers.delivery import Delivery

# Unicast takes over after this many misses, so no fault of a group can stop a delivery. For an idle member
# one miss suffices, because each costs a cycle.
MAX_MISS_COUNT = 2
_MAX_RESERVING_MISS_COUNT = 4


class MemberTransfer(Struct, gc=False):
    member: Member
    delivery: Delivery
    message: OutgoingMessage | None = None
    belief: MemberBelief | None = None  # None until the first round with `message` since the latest report
    held_count: int = 0  # The latest report showed this many fragments of `message`.
    sent_rounds: frozenset[int] = frozenset()  # These rounds have had a frame for the member since then.
    prompted_rounds: frozenset[int] = frozenset()  # Those of them whose frame was addressed to the member.
    unheard_count: int = 0  # The member was expected in this many bursts since then.
    tried_gateway_ids: frozenset[str] = frozenset()  # They have sent a frame since the last progress.
    miss_count: int = 0  # The consecutive reports without progress after a sent or reserved frame.
    refused_rounds: tuple[int, ...] = ()  # One entry for each frame that was refused meanwhile.
    has_reservation: bool = False  # A gateway was reserved for the window after the latest report.
    has_foreign_frames: bool = False  # The member has collected a message that no node seems to have sent.
    has_failed: bool = False  # A message or a unicast body has failed, so only a whole unicast body will do.

    @property
    def collar(self) -> CollarState:
        return self.delivery.collar

    @property
    def is_polling(self) -> bool:
        """Return whether the latest report has shown a partial transfer of either kind."""
        return bool(self.collar.group_progress) or self.collar.progress.state is TransferState.RECEIVING

    @property
    def needs_unicast(self) -> bool:
        has_missed_tests = len(self.member.failed_gateway_ids) >= SUSPICIOUS_TEST_COUNT
        return (
            self.miss_count + len(self.refused_rounds) >= (MAX_MISS_COUNT if self.is_polling else 1)
            or has_missed_tests
            or not self.may_reserve
        )

    @property
    def may_reserve(self) -> bool:
        """Unicast is no remedy for a full gateway, or for an outage that ends within a cycle."""
        refused_rounds = self.refused_rounds
        return not (
            self.miss_count >= _MAX_RESERVING_MISS_COUNT
            or (refused_rounds and refused_rounds[-1] - refused_rounds[0] >= ROUNDS_PER_CYCLE)
            or self.has_foreign_frames
            or self.has_failed
            or self.collar.progress.state is TransferState.RECEIVING
        )

    def select_message(self, message: OutgoingMessage | None) -> None:
        if message is not self.message:
            self.message, self.held_count, self.belief = message, 0, None
            self.sent_rounds = self.prompted_rounds = frozenset()

    def apply_report(self, reported_message: OutgoingMessage | None) -> None:
        """`reported_message` is the one that the report's group progress names, if it is known."""
        progress, plan = self.collar.group_progress, self.delivery.body_plan
        is_own = reported_message is not None and reported_message.content == plan.content
        held_count, expects_progress = 0, self.has_reservation or bool(self.sent_rounds)
        if progress and not reported_message:
            self.has_foreign_frames = True
        elif progress and reported_message and is_own and reported_message.member_bitmap & self.member.bit:
            self.select_message(reported_message)
            if progress.missing_count:
                held_count = reported_message.divided.fragment_count - progress.missing_count
            else:
                self.has_failed = True
        self.has_failed |= self.delivery.has_failed
        if held_count > self.held_count:
            self.miss_count, self.refused_rounds, self.tried_gateway_ids = 0, (), frozenset()
        else:
            self.miss_count += expects_progress
        self.held_count, self.unheard_count, self.belief = held_count, 0, None
        self.sent_rounds = self.prompted_rounds = frozenset()
        self.has_reservation = False
        self.delivery.has_group_body = bool(
            progress and progress.has_body and held_count and not self.has_failed
        )
