"""P2: whatever happens to fragments, a collar enforces only whole assigned versions, in ascending order."""

from hypothesis import given
from hypothesis import strategies as st

from cuesta.protocol.collar import TRANSFER_TIMEOUT_S, Collar
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.report import decode_report
from cuesta.protocol.tags import ReceiptKind, verify_receipt_tag
from tests.protocol.strategies import SEEDED, draw_fence
from tests.support.fences import DEV_EUI, KEY, advance_strip, build_payloads

STEP_COUNT = 120


def create_assignments(fences, random):
    """Mix new fences, returns, strips, removals and scheduled moves."""
    choices = [*fences, *map(advance_strip, fences), NO_FENCE]
    first_version = random.choice([1, 2**20 - 3])
    return {
        version: Assignment(
            version, random.choice(choices), random.choice([None, random.randint(1, STEP_COUNT)])
        )
        for version in range(first_version, first_version + 8)
    }


def list_traffic(assignments, fences):
    """List each version in every encoding, with another collar's fence under the same version."""
    payloads = []
    for assignment in assignments.values():
        for options in ({}, {"is_raw": True}, {"held_fences": tuple(fences)}, {"max_payload_bytes": 115}):
            payloads += build_payloads(assignment, **options)
        payloads += build_payloads(Assignment(assignment.version, fences[0]), dev_eui="00C0FFEE00000012")
    return payloads


def corrupt_payload(payload, random):
    index = random.randrange(len(payload))
    flipped = payload[:index] + bytes([payload[index] ^ 1 << random.randrange(8)]) + payload[index + 1 :]
    return random.choice([flipped, payload[:index], payload + b"\0"])


def check_receipts(collar, assignments):
    report = decode_report(collar.build_report(None, 50))
    for kind, receipt, held in (
        (ReceiptKind.CONFIRMED, report.active.receipt, collar.flash.active),
        (ReceiptKind.STORED, report.stored, collar.flash.stored),
    ):
        assert receipt.version == (held.version if held else 0)
        if receipt.version:
            assert held == assignments[receipt.version]
            assert verify_receipt_tag(kind, KEY, DEV_EUI, held, receipt.tag)


@SEEDED
@given(st.lists(draw_fence(), min_size=1, max_size=3), st.randoms(use_true_random=True))
def test_interleaved_duplicated_dropped_and_corrupt_fragments_keep_p2(fences, random):
    assignments = create_assignments(fences, random)
    traffic = list_traffic(assignments, fences)
    collar = Collar(DEV_EUI, KEY)
    reorder_distance = random.choice([2, 8, 40])
    highest_version = 0
    for now in range(STEP_COUNT):
        payload = traffic[
            max(0, round(random.gauss(now / STEP_COUNT * len(traffic), reorder_distance))) % len(traffic)
        ]
        collar.receive_downlink(corrupt_payload(payload, random) if random.random() < 0.1 else payload, now)
        if random.random() < 0.04:
            random.choice([collar.reboot, collar.erase_storage])()
        check_receipts(collar, assignments)
        if (active := collar.flash.active).version:
            assert active.version >= highest_version
            assert (active.activate_at or 0) <= now
            highest_version = active.version

    latest = assignments[max(assignments)]
    for payload in build_payloads(latest):
        collar.receive_downlink(payload, STEP_COUNT + TRANSFER_TIMEOUT_S)
    assert collar.flash.active == latest
