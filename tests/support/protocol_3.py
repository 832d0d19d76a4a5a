"""Builds protocol 3 collars, their groups and their downlinks."""

from cuesta.protocol.fence import Fence
from cuesta.protocol.v3.bursts import BurstSchedule
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.commands import SetMembership, build_command_payload
from cuesta.protocol.v3.group_frames import divide_message
from cuesta.protocol.v3.membership import Group, Membership
from cuesta.protocol.v3.report_codec import authenticate_report
from cuesta.protocol.v3.reporter import ANNOUNCEMENT_REPORT_COUNT
from cuesta.protocol.v3.signatures import derive_signing_key

SIGNING_KEY = derive_signing_key(bytes(range(32)))
GROUP = Group(
    9, 0x26011234, bytes(range(16)), BurstSchedule(77, 12_300, 9, 3, 9_000, 1_500, 2), 869_525_000, 9, 20
)
SQUARE = Fence((((1000, 1000), (1400, 1000), (1400, 1400), (1000, 1400)),))
INSIDE, OUTSIDE = (1200, 1200), (900, 900)


def get_credentials(index):
    return bytes([index + 1]) * 16, f"{0xC0DE00 + index:016X}"


def create_collar(index=0):
    key, dev_eui = get_credentials(index)
    return Protocol3Collar(dev_eui, key, SIGNING_KEY.public_key)


def send_command(collar, counter, command, index=0):
    payload = build_command_payload(*get_credentials(index), counter, command)
    collar.receive_downlink(payload, 0)
    return payload


def create_member(index=0, group=GROUP):
    collar = create_collar(index)
    send_command(collar, 1, SetMembership(Membership(group, index)), index)
    return collar


def send_transfer(collar, plan, index=0, now=0):
    for fragment_index in range(plan.transfer.fragment_count):
        collar.receive_downlink(plan.build_payload(*get_credentials(index), fragment_index), now)


def send_message(collar, message, now=0):
    divided = divide_message(message)
    for fragment_index in range(divided.fragment_count):
        collar.receive_group_frame(divided.build_payload(fragment_index), now)


def read_report(collar, position=INSIDE, max_payload_bytes=51, index=0):
    payload = collar.build_report(position, 80, max_payload_bytes)
    assert len(payload) <= max_payload_bytes
    known_counter = collar.secure_state.epoch * 4096
    return authenticate_report(payload, *get_credentials(index), known_counter, [INSIDE])


def settle_collar(collar, position=INSIDE):
    for _ in range(ANNOUNCEMENT_REPORT_COUNT):
        collar.build_report(position, 80)
