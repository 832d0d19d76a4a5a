"""A test case that combines all rules at random."""

from cuesta.conformance.script import CENTER, Script, create_rectangle, cut_fence
from cuesta.protocol.fence import MAX_PREDECESSOR_COUNT, NO_FENCE, Fence, add_points
from cuesta.protocol.fragment import (
    HINT_ACKNOWLEDGEMENT_COUNTS,
    HINT_INTERVALS_S,
    PollHint,
    TransferPlan,
    plan_due_notice,
    plan_move_list,
    plan_transfer,
    remove_timing,
)
from cuesta.protocol.move_list import MoveList

_TRANSFER_COUNT = 250


def check_random_traffic(script: Script) -> None:
    """All rules hold together under loss, replay, corruption, reboots and changes of data rate."""
    random = script.random
    fences = [script.draw_fence(random.randint(3, 28), 150) for _ in range(4)]
    fences += [cut_fence(fence, 1) for fence in fences]
    fences += [NO_FENCE, Fence((*fences[0].rings, create_rectangle(-40, -40, 10, 30)))]
    sent: list[bytes] = []
    for _ in range(_TRANSFER_COUNT):
        hint = PollHint(random.choice(HINT_INTERVALS_S), random.choice(HINT_ACKNOWLEDGEMENT_COUNTS))
        max_bytes = random.choice([11, 17, 24, 36, 51, 51, 51, 242])
        for payload in script.list_payloads(_draw_transfer(script, fences), remove_timing(hint)):
            sent.append(payload)
            # The version stays intact, because a corrupt one can block all others for 12 hours.
            flipped = int.from_bytes(payload) ^ 1 << random.randrange(8 * len(payload) - 21)
            variants = [payload, random.choice(sent[-8:]), flipped.to_bytes(len(payload))]
            script.send_payloads(random.choices(variants, [12, 1, 1]), max_bytes)
        position = add_points(CENTER, (random.randint(-160, 160), random.randint(-160, 160)))
        script.has_valid_time = random.random() < 0.9
        script.check_reports(random.choice([0, 0, 1, 3, 6]), position, max_bytes)
        if random.random() < 0.08:
            script.restart(random.choice(["reboot", "reboot", "erase"]))


def _draw_transfer(script: Script, fences: list[Fence]) -> TransferPlan:
    random = script.random
    is_raw = random.random() < 0.1
    held_fences = tuple(random.sample(fences[:8], random.randint(0, 8)))
    delay_s = random.choice([None, random.randint(-300, 3000)])
    if not script.is_protocol_2 or random.random() < 0.2:
        move = script.create_move(random.choice(fences), delay_s)
        return plan_transfer(move, is_raw=is_raw, held_fences=held_fences)
    if random.random() < 0.1:
        return plan_due_notice(max(1, script.version - random.randint(0, 2)))
    moves = []
    previous = script.library[0] if script.library else None
    for _ in range(random.randint(1, 4)):
        has_handover = random.random() < (0.7 if script.capabilities.handover else 0.05)
        fence = random.choice(fences)
        if script.capabilities.corrections and random.random() < 0.5:
            predecessors = random.choices(fences, k=random.randint(1, MAX_PREDECESSOR_COUNT))
            moves.append(script.create_set_move(fence, predecessors, random.random() < 0.5, delay_s))
        else:
            moves.append(script.create_move(fence, delay_s, previous if has_handover else None))
        delay_s = (delay_s or 0) + random.choice([300, 700])
        previous = moves[-1].fence
    return plan_move_list(MoveList(tuple(moves)), is_raw=is_raw, held_fences=held_fences)
