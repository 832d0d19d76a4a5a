"""Chooses the payload for a group window, and ranks the gateways that could send it."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, PollHint
from cuesta.protocol.v3.group_frames import FRAGMENT_INDEX_COUNT, build_prompt_payload
from cuesta.reconciler.groups.coverage import Coverage
from cuesta.reconciler.groups.demand import PROMPTED_ACKNOWLEDGEMENT_COUNT, TYPICAL_LOSS, Need
from cuesta.reconciler.groups.messages import OutgoingMessage

# The share of frames that are lost on a link that has just lost one. Loss comes in bursts.
REPEATED_LOSS = 0.4
# The same for a member that has missed a frame, and a gateway that has heard only its peers
INFERRED_LINK_LOSS = 0.7
_PROMPT_HINT = PollHint(acknowledgement_count=PROMPTED_ACKNOWLEDGEMENT_COUNT)


class FrameChoice(NamedTuple):
    payload: bytes
    needs: list[Need]


def choose_frame(needs: Sequence[Need], round_index: int) -> FrameChoice | None:
    """Return the frame that saves the members the most time."""
    by_message: dict[OutgoingMessage, list[Need]] = defaultdict(list)
    for need in needs:
        by_message[need.message].append(need)
    choices = (
        choice
        for message, sharing in by_message.items()
        for choice in _iterate_choices(message, sharing, round_index)
    )
    return max(choices, key=lambda choice: sum(need.stake_s for need in choice.needs), default=None)


def predict_arrival(coverage: Coverage, need: Need, gateway_id: str) -> float:
    transfer = need.transfer
    loss = REPEATED_LOSS if gateway_id in transfer.tried_gateway_ids else TYPICAL_LOSS
    heard_ids = (reception.gateway_id for reception in transfer.collar.receptions)
    if transfer.miss_count and gateway_id not in heard_ids:
        loss = INFERRED_LINK_LOSS
    return (
        (1 - loss)
        * coverage.accuracies[gateway_id]
        * coverage.predict_success(need.transfer.collar, gateway_id)
    )


def predict_gain_s(coverage: Coverage, needs: Sequence[Need], gateway_id: str) -> float:
    """Return the waiting time that a frame from this gateway is expected to save, summed over the members."""
    return sum(need.stake_s * predict_arrival(coverage, need, gateway_id) for need in needs)


def _iterate_choices(message: OutgoingMessage, needs: list[Need], round_index: int) -> Iterator[FrameChoice]:
    """An addressed fragment also prompts members that have finished. Without room, a prompt is separate."""
    data_needs = [need for need in needs if need.needs_data]
    prompt_needs = [need for need in needs if not need.needs_data]
    fragment_index = (round_index - message.first_round) % FRAGMENT_INDEX_COUNT
    hint = PollHint(acknowledgement_count=message.acknowledgement_count)
    if prompt_needs or message.needs_address:
        addressed_hint = _PROMPT_HINT if prompt_needs else hint
        payload = message.divided.build_payload(fragment_index, addressed_hint, _build_bitmap(needs))
        if len(payload) <= MAX_FRAGMENT_BYTES:
            yield FrameChoice(payload, needs)
            return
    if data_needs:
        yield FrameChoice(message.divided.build_payload(fragment_index, hint), data_needs)
    if prompt_needs:
        payload = build_prompt_payload(message.divided.message_id, _build_bitmap(prompt_needs), _PROMPT_HINT)
        yield FrameChoice(payload, prompt_needs)


def _build_bitmap(needs: Sequence[Need]) -> int:
    return sum({need.transfer.member.bit for need in needs})
