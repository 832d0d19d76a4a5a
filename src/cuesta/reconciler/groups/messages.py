"""Builds the messages of one group, and recognizes them in its members' reports.

A message depends only on the assignments and the keys, so a new owner rebuilds the one in progress.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from math import ceil

from cuesta.protocol.bodies import BodyContent
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, TransferPlan
from cuesta.protocol.tags import TAG_BYTES
from cuesta.protocol.v3.bursts import ROUNDS_PER_CYCLE
from cuesta.protocol.v3.group_frames import DividedMessage, divide_message
from cuesta.protocol.v3.group_messages import (
    MAX_TAGGED_MEMBER_COUNT,
    build_signed_message,
    build_tagged_message,
    fits_group_message,
)
from cuesta.protocol.v3.signatures import SIGNATURE_BYTES
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.roster import GroupState, Member, Roster
from cuesta.reconciler.transfers.delivery import Delivery

_MAX_KNOWN_MESSAGE_COUNT = 32
_TYPICAL_HEADER_BYTES = 4  # The header of a message.
_MAX_DATA_BYTES = MAX_FRAGMENT_BYTES - 3

_Recipients = Sequence[tuple[Member, CollarState]]


@dataclass(eq=False, slots=True)
class OutgoingMessage:
    divided: DividedMessage
    content: BodyContent
    member_bitmap: int
    # Other members listen too. They would collect a frame that is not addressed, and lose their own transfer.
    needs_address: bool
    first_round: int = 0  # Fragment 0 belongs to this round, and each later round has the next index.
    acknowledgement_count: int = 1  # A member that has finished reports in this many further rounds.


def can_share_body(delivery: Delivery) -> bool:
    """Return whether a group message may give the collar the body of `delivery`."""
    return (
        delivery.carries_moves
        and delivery.collar.uplink_at >= delivery.retry_at  # As in unicast, a backoff ends only at an uplink.
        and fits_group_message(delivery.body_plan)
    )


def estimate_fragment_count(plan: TransferPlan, member_count: int) -> int:
    authenticator_bytes = min(TAG_BYTES * member_count, SIGNATURE_BYTES)
    return ceil((_TYPICAL_HEADER_BYTES + len(plan.encoded) + authenticator_bytes) / _MAX_DATA_BYTES)


class GroupMessages:
    def __init__(self, state: GroupState, roster: Roster, deliveries: Mapping[str, Delivery]) -> None:
        self._state = state
        self._roster = roster
        self._deliveries = deliveries
        self._known: dict[int, OutgoingMessage] = {}  # The latest messages, by id.

    def find_message(self, message_id: int, plan: TransferPlan, round_index: int) -> OutgoingMessage | None:
        """Return the message with a reported id. A former owner can have started it for `plan`."""
        if message_id not in self._known and plan.content:
            waiting = self._list_waiting(plan)
            versions = {move.version for move in plan.content.moves}
            collars = self._roster.iterate_collars(self._state)
            finished = [(member, collar) for member, collar in collars if collar.newest_version in versions]
            for recipients in (waiting, [*waiting, *finished]):
                for message in self._build_messages(plan, recipients):
                    if message.divided.message_id == message_id:
                        message.first_round = round_index - round_index % ROUNDS_PER_CYCLE
                        return self._remember_message(message)
        return self._known.get(message_id)

    def create_message(self, plan: TransferPlan, listeners: _Recipients) -> OutgoingMessage | None:
        """Return the shortest message for `listeners`, or for most of them. None means that none fits.

        It also names the other members that await the body, unless they would cost a further fragment.
        """
        joined_bitmap = _build_bitmap(
            [pair for pair in self._roster.iterate_collars(self._state) if pair[0].has_joined(pair[1])]
        )
        listener_bitmap = _build_bitmap(listeners)
        waiting = self._list_waiting(plan)
        candidates = [
            message
            for recipients in ((waiting, listeners) if len(waiting) > len(listeners) else (listeners,))
            for message in self._build_messages(plan, recipients)
            if message.needs_address == bool(joined_bitmap & ~message.member_bitmap)
        ]
        best = min(
            candidates,
            key=lambda message: (
                (listener_bitmap & ~message.member_bitmap).bit_count(),
                message.divided.fragment_count,
            ),
            default=None,
        )
        return best and self._remember_message(best)

    def is_current(self, message: OutgoingMessage) -> bool:
        """Return whether each named member still awaits the message's content, or would ignore it."""
        version = message.content.moves[0].version
        remaining_bitmap = message.member_bitmap
        for member, collar in self._roster.iterate_collars(self._state):
            delivery = self._deliveries.get(member.dev_eui)
            if collar.newest_version >= version or (
                delivery and delivery.body_plan.content == message.content
            ):
                remaining_bitmap &= ~member.bit
        return not remaining_bitmap

    def _list_waiting(self, plan: TransferPlan) -> _Recipients:
        return [
            (member, collar)
            for member, collar in self._roster.iterate_collars(self._state)
            if (delivery := self._deliveries.get(member.dev_eui))
            and can_share_body(delivery)
            and (delivery.body_plan.encoded, delivery.body_plan.content) == (plan.encoded, plan.content)
        ]

    def _build_messages(self, plan: TransferPlan, recipients: _Recipients) -> list[OutgoingMessage]:
        """A signature serves only the members that hold the public key. A tag for each serves all."""
        assert plan.content
        verifiers = [(member, collar) for member, collar in recipients if collar.has_signing_key]
        encodings = []
        if len(verifiers) > MAX_TAGGED_MEMBER_COUNT:
            bitmap = _build_bitmap(verifiers)
            signing_key = verifiers[0][1].keyring.signing_key
            encodings.append((bitmap, build_signed_message(signing_key, self._state.group, bitmap, plan)))
        if recipients and not (encodings and len(verifiers) == len(recipients)):
            keys = {
                member.membership.member_index: (collar.record.key, member.dev_eui)
                for member, collar in recipients
            }
            encodings.append((_build_bitmap(recipients), build_tagged_message(keys, plan)))
        return [
            OutgoingMessage(divided, plan.content, bitmap, needs_address)
            for bitmap, data in encodings
            for needs_address in (False, True)
            if (divided := divide_message(data, bitmap.bit_length() - 1 if needs_address else None))
        ]

    def _remember_message(self, message: OutgoingMessage) -> OutgoingMessage:
        self._known.pop(message.divided.message_id, None)
        self._known[message.divided.message_id] = message
        if len(self._known) > _MAX_KNOWN_MESSAGE_COUNT:
            del self._known[next(iter(self._known))]
        return message


def _build_bitmap(recipients: _Recipients) -> int:
    return sum({member.bit for member, _ in recipients})
