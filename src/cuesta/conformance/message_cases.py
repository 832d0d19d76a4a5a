"""Test cases for group frames and messages. A case's docstring is the rule that a failure reports."""

from msgspec import structs

from cuesta.conformance.command_cases import SETTLING_REPORT_COUNT
from cuesta.conformance.group_script import Member, check_group_state, divide
from cuesta.conformance.script import CENTER, Script, cut_fence
from cuesta.protocol.fence import NO_FENCE, add_points
from cuesta.protocol.fragment import (
    HINT_ACKNOWLEDGEMENT_COUNTS,
    HINT_INTERVALS_S,
    NO_HINT,
    PollHint,
    plan_due_notice,
    plan_move_list,
    plan_transfer,
    split_body,
)
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.tags import KEY_BYTES
from cuesta.protocol.v3.commands import SetPublicKey
from cuesta.protocol.v3.erasure_code import split_message
from cuesta.protocol.v3.group_frames import (
    MAX_FRAGMENT_COUNT,
    DividedMessage,
    GroupFrame,
    build_prompt_payload,
    encode_group_frame,
)
from cuesta.protocol.v3.group_messages import (
    build_signed_message,
    build_tagged_message,
    decode_message,
    encode_message,
    plan_completion,
)
from cuesta.protocol.v3.group_receiver import GROUP_TIMEOUT_S, MAX_CREDIT
from cuesta.protocol.v3.membership import MAX_MEMBER_COUNT
from cuesta.protocol.v3.signatures import SIGNATURE_BYTES, SigningKey


def check_signed_messages(script: Script) -> None:
    """Any k fragments give a signed message, which only the members that it names accept."""
    for member_index, version in ((0, 0), (7, 8191), (8, 1 << 20), (MAX_MEMBER_COUNT - 1, 1 << 27)):
        member, script.version = Member(script, member_index), version
        gapless_bitmap = 2 * member.bit - 1
        for member_bitmap in (None, gapless_bitmap, member.bit - 1 or 2, member.bit):
            member.send_message(member.sign_plan(script.plan_fence(), member_bitmap), PollHint(60, 2))
            script.check_reports(2)


def check_fragment_counts(script: Script) -> None:
    """A message has 1 to 8 fragments."""
    member = Member(script)
    for fragment_count in range(1, MAX_FRAGMENT_COUNT + 1):
        message = member.tag_plan(plan_transfer(script.create_move(script.draw_fence(5))), [1, 6])
        divided = DividedMessage(fragment_count, split_message(message, -(-len(message) // fragment_count)))
        member.send_frames(divided.build_payload(15 - index) for index in range(divided.fragment_count))


def check_tagged_messages(script: Script) -> None:
    """A member verifies the tag at its rank among the named members."""
    member = Member(script, member_index=9)
    for other_indices in ([], [0, 3, 8], [10, 127], range(15)):
        member.send_message(member.tag_plan(script.plan_fence(), other_indices))
    members = {0: (script.key, script.dev_eui), 9: (member.group.key, script.dev_eui)}
    member.send_message(build_tagged_message(members, script.plan_fence()))


def check_message_bodies(script: Script) -> None:
    """A signature covers what a body of each kind decodes to."""
    member = Member(script)
    fence, other = script.draw_fence(12), script.draw_fence(3, radius=20)
    member.send_message(member.sign_plan(plan_transfer(script.create_move(fence), is_raw=True)))
    member.send_message(
        member.sign_plan(plan_transfer(script.create_move(cut_fence(fence, 2), 500), held_fences=(fence,)))
    )
    for is_first_due in (False, True):
        moves = script.create_move(other, 600, previous=fence), script.create_move(other, 1200)
        for first in (moves[0], moves[0].remove_handover()):
            member.send_message(member.sign_plan(plan_move_list(MoveList((first, moves[1]), is_first_due))))
    member.send_message(
        member.sign_plan(plan_move_list(MoveList((script.create_set_move(fence, [other], True),))))
    )
    member.send_message(
        member.sign_plan(
            plan_transfer(
                script.create_move(cut_fence(unheld := script.draw_fence(), 1)), held_fences=(unheld,)
            )
        )
    )
    member.send_message(member.sign_plan(plan_transfer(script.create_move(NO_FENCE))))


def check_forged_messages(script: Script) -> None:
    """A message fails unless the public key has signed exactly its membership id, members and content."""
    member = Member(script)
    plan = script.plan_fence()
    message = decode_message(member.sign_plan(plan, member.bit | 1))
    signature = message.authenticator
    changed_messages = [
        message._replace(version=message.version + 1),
        message._replace(member_bitmap=member.bit | 2),
        message._replace(body=plan_transfer(script.create_move(NO_FENCE)).encoded),
        message._replace(body=b""),
        message._replace(has_tags=True),
        message._replace(authenticator=bytes([signature[0] ^ 1]) + signature[1:]),
        message._replace(authenticator=signature[:40]),
        message._replace(authenticator=b"", member_bitmap=1),
        decode_message(member.sign_plan(plan, 1))._replace(member_bitmap=member.bit | 1),
    ]
    other_group = structs.replace(member.group, key=bytes(KEY_BYTES))
    for forged in (
        *map(encode_message, changed_messages),
        build_signed_message(script.signing_key, other_group, member.bit, plan),
        build_signed_message(SigningKey(member.group.key * 2), member.group, member.bit, plan),
    ):
        member.send_message(forged)
        script.check_reports(2)
        check_group_state(script)
    member.send_message(encode_message(message) + b"padding")


def check_forged_bodies(script: Script) -> None:
    """A body of any kind needs a valid signature, in a message whose version may have any form."""
    member, fence = Member(script), script.draw_fence(4)
    for plan in (
        plan_transfer(script.create_move(fence)),
        plan_move_list(MoveList((script.create_move(fence, 600),))),
        plan_move_list(MoveList((script.create_move(fence, 500),), is_first_due=True)),
        plan_transfer(script.create_move(NO_FENCE)),
    ):
        member.send_message(build_signed_message(SigningKey(bytes(32)), member.group, member.bit, plan))
        # These 3 bytes have the version in its 22-bit form, in place of the shortest.
        head = (1 << 21 | plan.transfer.version).to_bytes(3)
        member.send_message(head + member.sign_plan(plan)[2:])


def check_public_keys(script: Script) -> None:
    """Only the present public key verifies a signature. Without one, only tags do."""
    script.restart(f"reset {script.dev_eui} {script.key.hex()}")
    member = Member(script)
    member.send_message(member.sign_plan(script.plan_fence()))
    member.send_message(member.tag_plan(script.plan_fence(), []))
    for _ in range(2):
        signed_before = member.sign_plan(script.plan_fence())
        script.signing_key = SigningKey(script.random.randbytes(32))
        script.send_command(SetPublicKey(script.signing_key.public_key))
        member.send_message(signed_before)
        member.send_message(member.sign_plan(script.plan_fence()))


def check_message_versions(script: Script) -> None:
    """A held version repeats the receipt. One below the highest or the unicast transfer's is finished."""
    member = Member(script)
    older, active, below_transfer, in_transfer = (script.plan_fence() for _ in range(4))
    script.send_plan(active)
    for plan in (older, active):
        script.check_reports(SETTLING_REPORT_COUNT)
        member.send_message(member.sign_plan(plan), PollHint(120, 4))
        script.check_reports(4)
    script.restart("erase")
    member = Member(script)
    for plan in (older, active):
        member.send_message(member.sign_plan(plan))
    script.send_payloads(script.list_payloads(in_transfer, PollHint(120))[:1])
    for plan in (below_transfer, in_transfer):
        divided = member.send_message(member.sign_plan(plan))
        member.send_frames([divided.build_payload(0)])
    script.send_plan(plan_due_notice(script.version + 1))  # The collar lacks this version, so the body fails.
    member.send_message(member.sign_plan(script.plan_fence()))


def check_separate_transfers(script: Script) -> None:
    """Group frames never displace the unicast transfer or its hint, and a unicast body ends theirs."""
    member = Member(script)
    for is_forgery_complete in (True, False):
        first, *others = script.list_payloads(script.plan_fence(), PollHint(60))
        script.send_payloads([first])
        forged = divide(
            build_signed_message(SigningKey(bytes(32)), member.group, member.bit, script.plan_fence())
        )
        count = forged.fragment_count if is_forgery_complete else 1
        member.send_frames(forged.build_payload(index, PollHint(120, 8)) for index in range(count))
        script.send_payloads(others)
        member.send_frames([forged.build_payload(9)])


def check_group_transfer_identity(script: Script) -> None:
    """A frame with another id, count or size restarts the group transfer, and a held index is ignored."""
    member = Member(script)
    frame = GroupFrame(7, 4, 0, NO_HINT, 0, bytes(20))
    for changed in (
        frame._replace(message_id=8, fragment_index=2),
        frame._replace(fragment_count=5, fragment_index=2),
        frame._replace(data=bytes(21), fragment_index=2),
        frame._replace(hint=PollHint(120), data=bytes(range(20))),
        frame._replace(message_id=9, data=b""),
        frame._replace(message_id=9, data=bytes(48)),
        frame._replace(message_id=9, data=bytes(49)),
    ):
        member.send_frames(map(encode_group_frame, [frame, frame._replace(fragment_index=1), changed]))


def check_addressed_frames(script: Script) -> None:
    """A member ignores a frame that is addressed to others, or whose member set is malformed."""
    member = Member(script, member_index=10)
    divided = divide(member.sign_plan(script.plan_fence()), max_addressed_index=MAX_MEMBER_COUNT - 1)
    valid = divided.build_payload(8, addressed_bitmap=member.bit)
    with_high_bit = valid[:4] + bytes([valid[4] | 0x80]) + valid[5:]
    member.send_frames([with_high_bit, valid[:4] + bytes(2) + valid[6:], valid[:3], valid[:5]])
    bitmaps = member.bit - 1, 2 * member.bit - 1, 2 * member.bit, member.bit | 1 << 127, *[member.bit] * 5
    member.send_frames(divided.build_payload(index, NO_HINT, bitmap) for index, bitmap in enumerate(bitmaps))


def check_prompts(script: Script) -> None:
    """Only an addressed frame with the finished id repeats the receipt."""
    member = Member(script)
    message_id = member.send_message(member.sign_plan(script.plan_fence())).message_id
    for max_bytes in (51, 11):
        for prompted_id, bitmap in ((message_id, 0), (message_id, 1), (message_id ^ 1, 32), (message_id, 33)):
            script.check_reports(SETTLING_REPORT_COUNT)
            member.send_frames([build_prompt_payload(prompted_id, bitmap, PollHint(60, 4))], max_bytes)
            for _ in range(4):
                check_group_state(script, max_bytes)


def check_group_timeouts(script: Script) -> None:
    """A group transfer ends 1,800 s after its last fragment, and the finished id 1,800 s after it was set."""
    member = Member(script)
    divided = divide(member.sign_plan(script.plan_fence()))
    for index in range(2):
        member.send_frames([divided.build_payload(index)])
        script.advance_time(GROUP_TIMEOUT_S - 1)
        member.send_frames([divided.build_payload(0)])
    script.advance_time(1)
    check_group_state(script)
    finished = member.send_message(member.sign_plan(script.plan_fence()))
    for duration_s in (GROUP_TIMEOUT_S - 1, 1):
        script.advance_time(duration_s)
        member.send_frames([build_prompt_payload(finished.message_id, member.bit), finished.build_payload(0)])
    script.restart()
    check_group_state(script)


def check_completion(script: Script) -> None:
    """A member whose leading fragments have the body finishes with its own tag."""
    member = Member(script)
    for indices in ([0], [1, 2], [0, 2], [0, 9], [1, 0]):
        plan = plan_transfer(script.create_move(script.draw_fence(20)))
        divided = divide(member.sign_plan(plan) + bytes(60))
        member.send_frames(map(divided.build_payload, indices))
        for transfer in (
            plan.transfer._replace(is_raw=True),
            plan.transfer._replace(version=script.version + 1),
        ):
            script.send_plan(plan_completion(plan._replace(transfer=transfer)))
        script.send_payloads([plan_completion(plan).build_payload(member.group.key, script.dev_eui, 0)])
        script.send_plan(plan_completion(plan))
        member.send_frames([divided.build_payload(3)])


def check_completion_limits(script: Script) -> None:
    """Only the byte 0x30 with the held body's version and encoding finishes it, whoever the message names."""
    member = Member(script)
    move = script.create_move(NO_FENCE)
    plan = plan_transfer(move)
    message = member.sign_plan(plan, member_bitmap=1)
    # The fragment ends exactly with the body.
    member.send_frames([encode_group_frame(GroupFrame(1, 8, 0, NO_HINT, 0, message[:-SIGNATURE_BYTES]))])
    for changed in (
        split_body(move.version, bytes([0x31]), plan.compute_checksum),
        plan_completion(plan_transfer(move, is_raw=True)),
        plan_completion(plan_transfer(script.create_move(NO_FENCE))),
    ):
        script.send_plan(changed)
    (completion,) = script.list_payloads(plan_completion(plan))
    script.send_payloads([completion + b"\0", completion])


def check_escape_during_group_transfer(script: Script) -> None:
    """The group progress gives way to an escape."""
    member = Member(script)
    script.send_fence(script.draw_fence())
    member.send_frames([divide(member.sign_plan(script.plan_fence())).build_payload(0)])
    for position in (CENTER, add_points(CENTER, (5000, 0))):
        for _ in range(SETTLING_REPORT_COUNT):
            script.check_state(position)


def check_prompts_without_credit(script: Script) -> None:
    """A member repeats its receipt only while it has credit."""
    member = Member(script)
    message_id = member.send_message(member.sign_plan(script.plan_fence())).message_id
    for max_bytes in (11, 51):
        member.send_frames([build_prompt_payload(message_id, member.bit)] * (MAX_CREDIT + 8), max_bytes)


def check_credit(script: Script) -> None:
    """Unverified frames shorten the interval only while the member has credit."""
    member = Member(script)
    script.send_fence(script.draw_fence())
    for max_bytes, idle_report_count in ((51, MAX_CREDIT + 5), (11, 5), (51, 0)):
        for message_id in range(MAX_CREDIT + 8):
            member.send_frames(
                [encode_group_frame(GroupFrame(message_id, 3, 0, NO_HINT, 0, b"x"))], max_bytes
            )
        script.advance_time(GROUP_TIMEOUT_S)
        script.check_reports(idle_report_count)
    script.restart()
    member.send_message(member.sign_plan(script.plan_fence()))


def check_random_group_traffic(script: Script) -> None:
    """All rules of groups hold together under loss, replay, corruption, unicast and reboots."""
    random, member = script.random, Member(script)
    sent: list[bytes] = []
    for _ in range(120):
        plan = plan_transfer(
            script.create_move(script.draw_fence(random.randint(3, 32)), random.choice([None, 900]))
        )
        message = member.sign_plan(plan) if random.random() < 0.7 else member.tag_plan(plan, [0, 9])
        divided = divide(message, max_addressed_index=7)
        max_bytes = random.choice([11, 51, 51])
        for _ in range(random.randint(1, 7)):
            hint = PollHint(random.choice(HINT_INTERVALS_S), random.choice(HINT_ACKNOWLEDGEMENT_COUNTS))
            sent.append(
                payload := divided.build_payload(random.randrange(16), hint, random.choice([0, 0, 0, 33, 1]))
            )
            flipped = (int.from_bytes(payload) ^ 1 << random.randrange(8 * len(payload))).to_bytes(
                len(payload)
            )
            member.send_frames(
                random.choices([payload, random.choice(sent[-9:]), flipped], [12, 1, 1]), max_bytes
            )
            if random.random() < 0.15:
                script.send_payloads(
                    [random.choice(script.list_payloads(plan) + script.list_payloads(plan_completion(plan)))],
                    max_bytes,
                )
        script.check_reports(random.choice([0, 1, 8]), CENTER, max_bytes)
        if random.random() < 0.05:
            script.restart()


CASES = [
    check_signed_messages,
    check_fragment_counts,
    check_tagged_messages,
    check_message_bodies,
    check_forged_messages,
    check_forged_bodies,
    check_public_keys,
    check_message_versions,
    check_separate_transfers,
    check_group_transfer_identity,
    check_addressed_frames,
    check_prompts,
    check_group_timeouts,
    check_completion,
    check_completion_limits,
    check_escape_during_group_transfer,
    check_prompts_without_credit,
    check_credit,
    check_random_group_traffic,
]
