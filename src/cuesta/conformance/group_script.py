"""Adds a membership, group frames and messages to a test case's script."""

from collections.abc import Iterable

from cuesta.conformance.script import CENTER, Script
from cuesta.protocol.fragment import NO_HINT, PollHint, TransferPlan
from cuesta.protocol.slots import SLOT_DURATIONS_MS
from cuesta.protocol.tags import KEY_BYTES
from cuesta.protocol.v3.bursts import CYCLE_MS, BurstSchedule
from cuesta.protocol.v3.commands import SetMembership
from cuesta.protocol.v3.group_frames import FRAGMENT_INDEX_COUNT, DividedMessage, divide_message
from cuesta.protocol.v3.group_messages import build_signed_message, build_tagged_message
from cuesta.protocol.v3.membership import (
    MAX_MEMBER_COUNT,
    MAX_MEMBERS_PER_SLOT,
    SEED_BITS,
    TIME_UNIT_MS,
    Group,
    Membership,
)


def draw_membership(script: Script, member_index: int | None = None, is_compact: bool = False) -> Membership:
    random = script.random
    schedule = BurstSchedule(
        seed=random.getrandbits(SEED_BITS),
        phase_ms=random.randrange(0, CYCLE_MS, TIME_UNIT_MS),
        slot_spreading_factor=random.choice(list(SLOT_DURATIONS_MS)),
        members_per_slot=random.randint(1, MAX_MEMBERS_PER_SLOT),
        window_offset_ms=random.randrange(256) * TIME_UNIT_MS,
        window_spacing_ms=random.randrange(64) * TIME_UNIT_MS,
        window_count=random.randint(1, 4),
        is_compact=is_compact,
    )
    group = Group(
        label=random.randint(1, 127),
        address=random.getrandbits(32),
        key=random.randbytes(KEY_BYTES),
        schedule=schedule,
        frequency_hz=random.choice([869_525_000, 923_300_000]),
        spreading_factor=random.choice(list(SLOT_DURATIONS_MS)),
        tolerance_ms=random.randrange(0, 512, 2),
    )
    return Membership(group, random.randrange(MAX_MEMBER_COUNT) if member_index is None else member_index)


def check_group_state(script: Script, max_bytes: int = 51) -> None:
    script.run_command(f"group {script.random.randrange(20_000)}")
    script.run_command(f"burst {1000 * script.now + script.random.randrange(CYCLE_MS)}")
    script.check_state(CENTER, max_bytes)


def send_membership(script: Script, membership: Membership | None) -> None:
    script.send_command(SetMembership(membership))
    check_group_state(script)


class Member:
    """Makes the collar of `script` a member of a new group."""

    def __init__(self, script: Script, member_index: int = 5, is_compact: bool = False) -> None:
        self._script = script
        self.membership = draw_membership(script, member_index, is_compact)
        self.group = self.membership.group
        self.bit = 1 << member_index
        send_membership(script, self.membership)

    def sign_plan(self, plan: TransferPlan, member_bitmap: int | None = None) -> bytes:
        """By default, name the collar and random other members."""
        if member_bitmap is None:
            member_bitmap = self._script.random.getrandbits(20) | self.bit
        return build_signed_message(self._script.signing_key, self.group, member_bitmap, plan)

    def tag_plan(self, plan: TransferPlan, other_indices: Iterable[int]) -> bytes:
        script = self._script
        members = {index: (script.random.randbytes(KEY_BYTES), script.dev_eui) for index in other_indices}
        return build_tagged_message(
            members | {self.membership.member_index: (script.key, script.dev_eui)}, plan
        )

    def send_frames(self, payloads: Iterable[bytes], max_bytes: int = 51) -> None:
        for payload in payloads:
            self._script.run_command(f"frame {payload.hex() or '-'}")
            check_group_state(self._script, max_bytes)

    def send_message(self, message: bytes, hint: PollHint = NO_HINT, max_bytes: int = 51) -> DividedMessage:
        """Send just enough fragments, with random indices."""
        divided = divide(message)
        indices = self._script.random.sample(range(FRAGMENT_INDEX_COUNT), divided.fragment_count)
        self.send_frames((divided.build_payload(index, hint) for index in indices), max_bytes)
        return divided


def divide(message: bytes, max_addressed_index: int | None = None) -> DividedMessage:
    divided = divide_message(message, max_addressed_index)
    assert divided
    return divided
