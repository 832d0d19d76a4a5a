"""Test cases for the commands of protocol 3. A case's docstring is the rule that a failure reports."""

from cuesta.conformance.group_script import draw_membership
from cuesta.conformance.script import CENTER, Script
from cuesta.protocol.fence import add_points
from cuesta.protocol.fragment import SHORT_HEADER_BYTES, Fragment, PollHint, Transfer, encode_fragment
from cuesta.protocol.tags import KEY_BYTES, TAG_BYTES, compute_command_tag
from cuesta.protocol.v3.commands import (
    CAPABILITIES_REQUEST_DATA,
    COMMAND_TRANSFER,
    MAX_COMMAND_COUNTER,
    STATE_REQUEST_DATA,
    Command,
    SetCollarKey,
    SetMembership,
    SetPublicKey,
    build_command_payload,
)
from cuesta.protocol.v3.signatures import PUBLIC_KEY_BYTES

SETTLING_REPORT_COUNT = 7


def check_unsupported_commands(script: Script) -> None:
    """In protocol 2, a command is an ordinary fragment of version 0."""
    script.send_command(_draw_public_key(script))


def check_commands(script: Script) -> None:
    """A command replaces its value and the command counter, which survive the loss of flash."""
    script.send_fence(script.draw_fence())
    for restart_command in ("reboot", "erase"):
        script.check_reports(SETTLING_REPORT_COUNT)
        script.send_command(_draw_public_key(script))
        script.check_reports(3)
        script.restart(restart_command)
        script.check_state()


def check_command_replay(script: Script) -> None:
    """A command needs a counter above the command counter, also after the loss of flash."""
    replayed = script.build_command(_draw_public_key(script))
    script.send_payloads([replayed])
    script.send_command(_draw_public_key(script))
    for restart_command in ("reboot", "erase"):
        script.restart(restart_command)
        script.check_reports(SETTLING_REPORT_COUNT)
        script.send_payloads([replayed])
    for counter in (script.command_counter, script.command_counter + 1, 1 << 31, 5, MAX_COMMAND_COUNTER):
        script.send_payloads(
            [build_command_payload(script.key, script.dev_eui, counter, _draw_public_key(script))]
        )


def check_invalid_commands(script: Script) -> None:
    """A command with a wrong tag, kind or length only makes every field pending."""
    valid = script.build_command(_draw_public_key(script))
    payloads = [
        valid[:-1],
        valid + b"\0",
        valid[: SHORT_HEADER_BYTES + 1],
        valid[:-1] + bytes([valid[-1] ^ 1]),
    ]
    payloads.append(build_command_payload(bytes(KEY_BYTES), script.dev_eui, 1, _draw_public_key(script)))
    payloads.append(
        build_command_payload(bytes(KEY_BYTES), script.dev_eui, 1, SetCollarKey(script.key[::-1]))
    )
    for kind, content in (
        (0x2F, b"\1\1"),
        (0x2D, bytes(33)),
        (0x2D, bytes(31)),
        (0x2C, b"\1"),
        (0x2E, b"\1"),
        (0x2B, b"\1\1"),
    ):
        tag = compute_command_tag(script.key, script.dev_eui, 1, bytes([kind]) + content)
        payloads.append(valid[:SHORT_HEADER_BYTES] + bytes([kind, 0, 0, 0, 1]) + content + tag)
    for payload in payloads:
        script.check_reports(SETTLING_REPORT_COUNT)
        script.send_payloads([payload])


def check_authentication_of_each_kind(script: Script) -> None:
    """A command of any kind needs every byte of its tag, and any but a collar key needs a new counter."""
    replayed_payloads = []
    commands: list[Command] = [
        SetMembership(draw_membership(script)),
        SetMembership(None),
        SetMembership(draw_membership(script)),
        *(_draw_public_key(script) for _ in range(2)),
    ]
    for command in commands:
        replayed_payloads.append(valid := script.build_command(command))
        for byte_index in range(TAG_BYTES):
            script.send_payloads([(int.from_bytes(valid) ^ 1 << 8 * byte_index).to_bytes(len(valid))])
        script.send_payloads([valid])
    script.send_payloads(replayed_payloads)


def check_command_header(script: Script) -> None:
    """A command needs version 0, and the other fields of its header do not matter."""
    for version in (0, 1):
        data = script.build_command(_draw_public_key(script))[SHORT_HEADER_BYTES:]
        transfer = Transfer(version, is_raw=True, fragment_count=5)
        script.send_payloads([encode_fragment(Fragment(transfer, 3, PollHint(60, 4), data))])


def check_command_during_transfer(script: Script) -> None:
    """A command leaves the partial transfer and its hint as they are."""
    first, *others = script.list_payloads(script.plan_fence(), PollHint(120, 2))
    script.send_payloads([first, script.build_command(_draw_public_key(script)), *others])


def check_state_request(script: Script) -> None:
    """Any other fragment of version 0 makes every field pending, and starts acknowledging."""
    script.send_fence(script.draw_fence())
    for max_bytes in (51, 11):
        script.check_reports(SETTLING_REPORT_COUNT)
        request = encode_fragment(Fragment(COMMAND_TRANSFER, 0, PollHint(60, 2), STATE_REQUEST_DATA))
        script.send_payloads([request], max_bytes)
        script.check_reports(24, CENTER, max_bytes)


def check_capabilities_request(script: Script) -> None:
    """The byte 1 alone makes only the capabilities, the status and the area pending."""
    for max_bytes in (51, 11):
        for data in (CAPABILITIES_REQUEST_DATA, CAPABILITIES_REQUEST_DATA * 2):
            script.check_reports(SETTLING_REPORT_COUNT)
            script.send_payloads(
                [encode_fragment(Fragment(COMMAND_TRANSFER, 0, PollHint(), data))], max_bytes
            )
            script.check_reports(24, CENTER, max_bytes)


def check_collar_key_change(script: Script) -> None:
    """A new key is applied with any counter, restarts the report counter, and ends the old key's use."""
    script.send_fence(script.draw_fence())
    script.send_fence(script.draw_fence(), delay_s=100_000)
    for restart_command in ("reboot", "erase"):
        script.restart()
        script.command_counter = MAX_COMMAND_COUNTER - 1000
        script.send_command(_draw_public_key(script))
        script.command_counter = 0
        new_key = script.random.randbytes(KEY_BYTES)
        stale_payloads = script.list_payloads(script.plan_fence())
        script.send_command(SetCollarKey(new_key))
        script.send_command(_draw_public_key(script))
        script.key = new_key
        script.send_command(_draw_public_key(script))
        script.send_payloads(stale_payloads)
        script.restart(restart_command)
        script.send_fence(script.draw_fence())


def check_state_after_collar_key_change(script: Script) -> None:
    """A new key changes neither the escape count nor the highest version ever activated."""
    older = script.plan_fence()
    script.send_fence(script.draw_fence())
    script.check_fixes([CENTER, add_points(CENTER, (5000, 0))])
    script.send_command(SetCollarKey(new_key := script.random.randbytes(KEY_BYTES)))
    script.key = new_key
    script.restart("erase")
    script.send_plan(older)


def _draw_public_key(script: Script) -> SetPublicKey:
    return SetPublicKey(script.random.randbytes(PUBLIC_KEY_BYTES))


CASES = [
    check_commands,
    check_command_replay,
    check_invalid_commands,
    check_authentication_of_each_kind,
    check_command_header,
    check_command_during_transfer,
    check_state_request,
    check_capabilities_request,
    check_collar_key_change,
    check_state_after_collar_key_change,
]
