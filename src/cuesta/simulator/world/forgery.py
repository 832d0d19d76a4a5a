"""The group frames that the copy of a stolen collar builds from its secrets and from heard frames."""

from collections import deque
from collections.abc import Callable
from contextlib import suppress
from random import Random

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fence import MAX_VERSION, NO_FENCE, Assignment, Fence, Point, add_points
from cuesta.protocol.fragment import HINT_ACKNOWLEDGEMENT_COUNTS, PollHint, TransferPlan, plan_transfer
from cuesta.protocol.v3.erasure_code import join_fragments
from cuesta.protocol.v3.group_frames import (
    FRAGMENT_INDEX_COUNT,
    GroupFrame,
    build_prompt_payload,
    decode_group_frame,
    divide_message,
    encode_group_frame,
)
from cuesta.protocol.v3.group_messages import (
    MAX_TAGGED_MEMBER_COUNT,
    GroupMessage,
    build_signed_message,
    build_tagged_message,
    decode_message,
    encode_message,
)
from cuesta.protocol.v3.membership import MAX_MEMBER_COUNT, Membership
from cuesta.protocol.v3.signatures import SigningKey

_ALL_MEMBERS = (1 << MAX_MEMBER_COUNT) - 1
_HURRYING_HINT = PollHint(None, HINT_ACKNOWLEDGEMENT_COUNTS[-1])
_FALSE_FENCE_OFFSETS = (-300, -200), (300, -200), (0, 400)
_RECORDED_MESSAGE_COUNT = 8


class Forger:
    """Each attack is a list of payloads, one for each round. Members must reject every one of them."""

    def __init__(self, dev_eui: str, key: bytes, membership: Membership, random_generator: Random) -> None:
        self.membership = membership
        self._dev_eui = dev_eui
        self._key = key
        self._random_generator = random_generator
        self._signing_key = SigningKey(random_generator.randbytes(32))
        self._heard_frames: dict[int, GroupFrame] = {}  # The backend's latest message, by fragment index.
        self._heard_messages: deque[GroupMessage] = deque(maxlen=_RECORDED_MESSAGE_COUNT)

    def record_payload(self, payload: bytes) -> None:
        """Record the payload of a frame of the backend."""
        with suppress(DecodeError):
            frame = decode_group_frame(payload)
            if not frame.data:
                return
            if any(held.message_id != frame.message_id for held in self._heard_frames.values()):
                self._heard_frames = {}
            frames = self._heard_frames
            frames[frame.fragment_index] = frame
            if len(frames) == frame.fragment_count:
                message = join_fragments({index: held.data for index, held in frames.items()})
                self._heard_messages.append(decode_message(message))

    def draw_attack(self, held_version: int, point: Point) -> list[bytes]:
        """`held_version` is the stolen collar's newest version, and `point` is near its herd."""
        random_generator = self._random_generator
        version = random_generator.choice((min(held_version + 1, MAX_VERSION), MAX_VERSION))
        false_fence = Fence((tuple(add_points(point, offset) for offset in _FALSE_FENCE_OFFSETS),))
        plan = plan_transfer(Assignment(version, random_generator.choice((false_fence, NO_FENCE))))
        attacks: list[Callable[[TransferPlan], list[bytes]]] = [
            self._sign_with_own_key,
            self._tag_with_held_keys,
        ]
        if self._heard_frames:
            attacks += self._poison_transfer, self._poison_finished_id, self._prompt_receipts
        if self._heard_messages:
            attacks += self._reuse_signature, self._replay_message
        return random_generator.choice(attacks)(plan)

    def _sign_with_own_key(self, plan: TransferPlan) -> list[bytes]:
        return _list_payloads(
            build_signed_message(self._signing_key, self.membership.group, _ALL_MEMBERS, plan)
        )

    def _tag_with_held_keys(self, plan: TransferPlan) -> list[bytes]:
        """The stolen collar itself is left out, because its own key does authorize a fence for it."""
        key = self._random_generator.choice((self._key, self.membership.group.key))
        indices = set(range(MAX_TAGGED_MEMBER_COUNT)) - {self.membership.member_index}
        return _list_payloads(build_tagged_message(dict.fromkeys(indices, (key, self._dev_eui)), plan))

    def _reuse_signature(self, plan: TransferPlan) -> list[bytes]:
        """Keep a real signature or real tags, and change the body, the version or the members."""
        message = self._random_generator.choice(self._heard_messages)
        changed_messages = [
            message._replace(
                body=plan.encoded, is_raw=False, version=message.version or plan.transfer.version
            ),
            message._replace(version=MAX_VERSION),
            message._replace(member_bitmap=message.member_bitmap << 1 & _ALL_MEMBERS or 1),
        ]
        if not message.has_tags:
            changed_messages.append(message._replace(member_bitmap=_ALL_MEMBERS))
        return _list_payloads(encode_message(self._random_generator.choice(changed_messages)))

    def _replay_message(self, _: TransferPlan) -> list[bytes]:
        """The message can be an outdated fence."""
        return _list_payloads(encode_message(self._random_generator.choice(self._heard_messages)))

    def _poison_transfer(self, _: TransferPlan) -> list[bytes]:
        """Add a random fragment to the backend's latest message, under an index that no member holds."""
        frame = next(iter(self._heard_frames.values()))
        index = max(set(range(FRAGMENT_INDEX_COUNT)).difference(self._heard_frames), default=0)
        data = self._random_generator.randbytes(len(frame.data))
        return [encode_group_frame(frame._replace(fragment_index=index, data=data))]

    def _poison_finished_id(self, plan: TransferPlan) -> list[bytes]:
        """Under the id of the backend's latest message, send one that names a single other index."""
        frame = next(iter(self._heard_frames.values()))
        index = (self.membership.member_index + MAX_MEMBER_COUNT // 2) % MAX_MEMBER_COUNT
        message = build_tagged_message({index: (self._key, self._dev_eui)}, plan)
        return [encode_group_frame(GroupFrame(frame.message_id, 1, 0, _HURRYING_HINT, 0, message))]

    def _prompt_receipts(self, _: TransferPlan) -> list[bytes]:
        message_id = next(iter(self._heard_frames.values())).message_id
        return [build_prompt_payload(message_id, _ALL_MEMBERS, _HURRYING_HINT)]


def _list_payloads(message: bytes) -> list[bytes]:
    """One fragment more than needed lets a member that has missed a frame finish too."""
    if (divided := divide_message(message)) is None:
        return []
    return [divided.build_payload(index, _HURRYING_HINT) for index in range(divided.fragment_count + 1)]
