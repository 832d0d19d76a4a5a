"""Generates docs/protocol-3-vectors.json from the reference collar.

python -m tests.support.protocol_3_vectors > docs/protocol-3-vectors.json
"""

import json
import re

from msgspec import structs

from cuesta.conformance.script import create_rectangle
from cuesta.conformance.shell import CollarShell
from cuesta.protocol.capabilities import PROTOCOL_3_CAPABILITIES
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.fragment import NO_HINT, Fragment, encode_fragment, plan_transfer
from cuesta.protocol.tags import derive_membership_id
from cuesta.protocol.v3 import commands, group_messages
from cuesta.protocol.v3.bursts import BurstSchedule
from cuesta.protocol.v3.group_frames import (
    GroupFrame,
    build_prompt_payload,
    divide_message,
    encode_group_frame,
)
from cuesta.protocol.v3.membership import Group, Membership, encode_membership
from cuesta.protocol.v3.signatures import SigningKey

DEV_EUI, KEY = "00C0FFEE00000011", bytes.fromhex("3de0a4eb861a8478b3f2ecf9bd7e54c6")
SIGNING_KEY = SigningKey(bytes(range(32)))
SCHEDULE = BurstSchedule(123_456, 123_400, 9, 2, 5000, 1200, 3)
GROUP = Group(37, 0x26011F42, bytes(range(16, 32)), SCHEDULE, 869_525_000, 9, 20)
MEMBERSHIP, MEMBER_BITMAP = Membership(GROUP, 11), 0b1101_1110_1111
INSIDE = -450_000, 4_020_000
NOW = 1_800_000_000
REPORT, SMALL_REPORT = (f"report {size} 90 {INSIDE[0]} {INSIDE[1]}" for size in (51, 11))
BURST = f"burst {1000 * NOW}"


def create_fence(east, has_zones=False):
    zones = [(50, 50, 70, 70), (-90, 40, -60, 75)] if has_zones else []
    return Fence(tuple(create_rectangle(*edges, INSIDE) for edges in [(-200, -150, east, 150), *zones]))


SIGNED_MOVE = Assignment(2, create_fence(300, has_zones=True))
SIGNED_PLAN = plan_transfer(SIGNED_MOVE)
SIGNED_MESSAGE = group_messages.build_signed_message(SIGNING_KEY, GROUP, MEMBER_BITMAP, SIGNED_PLAN)


def format_command(counter, command):
    return f"downlink {commands.build_command_payload(KEY, DEV_EUI, counter, command).hex()}"


def format_plan(plan):
    return f"downlink {plan.build_payload(KEY, DEV_EUI, 0).hex()}"


def format_first_frame(plan):
    message = group_messages.build_signed_message(SIGNING_KEY, GROUP, MEMBER_BITMAP, plan)
    return f"frame {divide_message(message).build_payload(0).hex()}"


def list_steps():
    signed = divide_message(SIGNED_MESSAGE)
    first, *others = (f"frame {signed.build_payload(index).hex()}" for index in (0, 7, 15))
    members = {3: (bytes(16), DEV_EUI), 11: (KEY, DEV_EUI)}
    tagged = group_messages.build_tagged_message(members, plan_transfer(Assignment(3, create_fence(250))))
    fourth, fifth = (plan_transfer(Assignment(version, create_fence(65 * version))) for version in (4, 5))
    compact = Membership(structs.replace(GROUP, schedule=structs.replace(SCHEDULE, is_compact=True)), 11)
    request = Fragment(commands.COMMAND_TRANSFER, 0, NO_HINT, commands.CAPABILITIES_REQUEST_DATA)
    return {
        "A new collar sends every detail in a whole report.": [
            f"reset {DEV_EUI} {KEY.hex()}",
            f"provision {SIGNING_KEY.public_key.hex()}",
            f"time 0 {NOW}",
            REPORT,
        ],
        "Without a membership, 24 reports have the capabilities.": [REPORT] * 23,
        "Without a fence, the idle report is a wide brief.": [REPORT],
        "The byte 1 requests the capabilities.": [f"downlink {encode_fragment(request).hex()}", REPORT],
        "A unicast fence is acknowledged with a masked receipt.": [
            format_plan(plan_transfer(Assignment(1, create_fence(200)))),
            "fence",
            *[REPORT] * 6,
        ],
        "The idle report is brief.": [REPORT, SMALL_REPORT],
        "An escape raises the escape count, and so does the return.": [
            *(f"report {size} 90 {INSIDE[0] - 900} {INSIDE[1]}" for size in (11, 51)),
            *[REPORT] * 4,
        ],
        "A command sets the membership.": [
            format_command(NOW, commands.SetMembership(MEMBERSHIP)),
            "group 14649",
            BURST,
            REPORT,
        ],
        "A test frame sets the heard flag.": ["frame 00", *[REPORT] * 4],
        "Fragments 0, 7 and 15 give the signed message.": [
            *[first, REPORT, BURST, *others],
            *["fence", SMALL_REPORT, *[REPORT] * 6],
        ],
        "A prompt repeats the receipt.": [
            f"frame {build_prompt_payload(signed.message_id, 1 << 11).hex()}",
            REPORT,
        ],
        "An addressed message has a tag for each of two members.": [
            f"frame {divide_message(tagged, 11).build_payload(0, addressed_bitmap=1 << 11 | 1 << 3).hex()}",
            "fence",
            REPORT,
        ],
        "A member that has the body finishes with its own tag.": [
            *[format_first_frame(fourth), REPORT],
            *[format_plan(group_messages.plan_completion(fourth)), "fence", REPORT],
        ],
        "In a compact group, the group progress is late and has low power.": [
            *[format_command(NOW + 1, commands.SetMembership(compact)), BURST, REPORT, "power"],
            *[format_first_frame(fifth), BURST, REPORT, "power"],
        ],
        "After a failed message, the idle burst is in the member's own round.": [
            *[f"frame {encode_group_frame(GroupFrame(1, 1, 0, NO_HINT, 0, bytes(4))).hex()}", REPORT, REPORT],
            BURST,
        ],
        "Commands replace the public key and end the membership.": [
            format_command(NOW + 2, commands.SetPublicKey(SigningKey(bytes(32)).public_key)),
            *[format_command(NOW + 3, commands.SetMembership(None)), "group 0", REPORT],
        ],
        "The thirtieth pulse withholds further stimuli, and four hours make a collar motionless.": [
            *["stimulus cue", *["stimulus pulse"] * 30, "stimulus cue"],
            *["motion still", f"time 14400 {NOW + 14_400}", REPORT],
        ],
        "After a reboot, small reports have the next epoch and each field in turn.": [
            *["reboot", f"time 14401 {NOW + 14_401}"],
            *[SMALL_REPORT] * 22,
        ],
        "A new collar key restarts the report counter.": [
            format_command(5, commands.SetCollarKey(bytes(range(16)))),
            REPORT,
        ],
    }


def generate_vectors():
    shell = CollarShell(PROTOCOL_3_CAPABILITIES)
    signed_data = group_messages.build_signed_data(GROUP, MEMBER_BITMAP, SIGNED_PLAN.content.to_bytes())
    parameters = structs.asdict(GROUP) | structs.asdict(SCHEDULE)
    del parameters["schedule"]
    return {
        "dev_eui": DEV_EUI,
        "key": KEY.hex(),
        "public_key": SIGNING_KEY.public_key.hex(),
        "membership": parameters
        | {
            "address": f"{GROUP.address:08x}",
            "key": GROUP.key.hex(),
            "member_index": MEMBERSHIP.member_index,
            "parameters": encode_membership(MEMBERSHIP).removesuffix(GROUP.key).hex(),
            "membership_id": derive_membership_id(GROUP.key).hex(),
        },
        "signed_message": {
            "version": SIGNED_MOVE.version,
            "fence": SIGNED_MOVE.fence.to_bytes().hex(),
            "members": MEMBER_BITMAP,
            "signed_data": signed_data.hex(),
            "message": SIGNED_MESSAGE.hex(),
        },
        "steps": [
            {"description": description, "exchanges": [[line, shell.execute_command(line)] for line in lines]}
            for description, lines in list_steps().items()
        ],
    }


if __name__ == "__main__":
    # Each exchange takes one line.
    print(re.sub(r'\[\s+(".*",)\s+(".*")\s+\]', r"[\1 \2]", json.dumps(generate_vectors(), indent=2)))
