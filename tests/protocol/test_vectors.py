import pytest
from msgspec import structs

from cuesta.conformance.shell import CollarShell
from cuesta.protocol import tags
from cuesta.protocol.capabilities import PROTOCOL_3_CAPABILITIES, REFERENCE_CAPABILITIES
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.report import decode_report, encode_report
from cuesta.protocol.shared_key_groups import build_leave_payload
from tests.support.protocol_3_vectors import generate_vectors
from tests.support.vectors import (
    CORRECTION_VECTORS,
    PROTOCOL_3_VECTORS,
    VECTORS_BY_PROTOCOL,
    assert_collar_follows_protocol_3_vectors,
    assert_collar_follows_vectors,
)


def test_key_derivation_matches_the_vectors():
    vectors = VECTORS_BY_PROTOCOL[1]
    key = tags.derive_collar_key(bytes.fromhex(vectors["fleet_key"]), vectors["dev_eui"])
    assert key.hex() == vectors["key"]


@pytest.mark.parametrize(("protocol", "capabilities"), [(1, None), (2, REFERENCE_CAPABILITIES)])
def test_collar_follows_the_vectors(protocol, capabilities):
    assert_collar_follows_vectors(VECTORS_BY_PROTOCOL[protocol], CollarShell(capabilities).execute_command)


def test_collar_with_corrections_follows_the_vectors():
    shell = CollarShell(structs.replace(REFERENCE_CAPABILITIES, corrections=True))
    assert_collar_follows_vectors(CORRECTION_VECTORS, shell.execute_command)


def test_command_to_leave_a_shared_key_group_is_that_of_released_firmware():
    vectors = VECTORS_BY_PROTOCOL[1]
    assert (
        build_leave_payload(bytes.fromhex(vectors["key"]), vectors["dev_eui"]).hex() == "0000000034936e00c7"
    )


def test_generator_reproduces_the_protocol_3_vectors():
    assert generate_vectors() == PROTOCOL_3_VECTORS


def test_protocol_3_collar_follows_the_vectors():
    assert_collar_follows_protocol_3_vectors(CollarShell(PROTOCOL_3_CAPABILITIES).execute_command)


@pytest.mark.parametrize("protocol", VECTORS_BY_PROTOCOL)
def test_uplinks_of_the_vectors_decode_without_loss(protocol):
    for step in VECTORS_BY_PROTOCOL[protocol]["steps"]:
        payload = bytes.fromhex(step["expected_uplink"])
        assert encode_report(decode_report(payload)) == payload, step["description"]


@pytest.mark.parametrize(
    "vector",
    VECTORS_BY_PROTOCOL[2]["moves"] + CORRECTION_VECTORS["moves"],
    ids=lambda vector: vector["version"],
)
def test_fingerprint_and_tags_match_the_vectors(vector):
    key = bytes.fromhex(VECTORS_BY_PROTOCOL[2]["key"])
    dev_eui = VECTORS_BY_PROTOCOL[2]["dev_eui"]
    fence = Fence.from_bytes(bytes.fromhex(vector["fence"]))
    handover = vector["handover"]
    move = Assignment(
        vector["version"],
        fence,
        vector["activate_at"],
        previous_fingerprint=handover and int(handover, 16),
        predecessor_set=tuple(int(each, 16) for each in vector.get("references", ())),
        is_correction=vector.get("is_correction", False),
    )
    assert f"{fence.fingerprint:08x}" == vector["expected_fingerprint"]
    assert [
        tags.compute_checksum(key, dev_eui, move).hex(),
        *(tags.compute_receipt_tag(kind, key, dev_eui, move).hex() for kind in tags.ReceiptKind),
        tags.compute_move_list_checksum(key, dev_eui, [move], is_first_due=False).hex(),
        tags.compute_due_notice_checksum(key, dev_eui, move.version).hex(),
    ] == vector["expected_tags"]
