from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import plan_transfer
from cuesta.protocol.tags import ReceiptKind, verify_receipt_tag
from cuesta.protocol.v3.commands import (
    MAX_COMMAND_COUNTER,
    SetCollarKey,
    SetMembership,
    SetPublicKey,
)
from cuesta.protocol.v3.group_messages import build_signed_message
from cuesta.protocol.v3.membership import Membership
from cuesta.protocol.v3.report_codec import authenticate_report
from cuesta.protocol.v3.signatures import SigningKey, get_public_key_id
from tests.support.protocol_3 import (
    GROUP,
    INSIDE,
    SIGNING_KEY,
    SQUARE,
    create_collar,
    create_member,
    get_credentials,
    read_report,
    send_command,
    send_message,
    send_transfer,
    settle_collar,
)


def test_setup_is_one_downlink_that_hides_the_group_key():
    payload = send_command(create_collar(), 1, SetMembership(Membership(GROUP, 127)))
    assert len(payload) == 46
    assert GROUP.key not in payload


def test_command_cannot_be_replayed_after_a_storage_loss():
    collar = create_collar()
    setup = send_command(collar, 7, SetMembership(Membership(GROUP, 0)))
    assert collar.membership == Membership(GROUP, 0)
    collar.erase_storage()
    collar.receive_downlink(setup, 0)
    assert collar.membership is None
    assert read_report(collar).command_counter == 7


def test_command_with_any_changed_bit_of_its_data_is_refused():
    setup = send_command(create_collar(), 7, SetMembership(Membership(GROUP, 0)))
    for bit_index in range(8 * (len(setup) - 4)):
        collar = create_collar()
        collar.receive_downlink((int.from_bytes(setup) ^ 1 << bit_index).to_bytes(len(setup)), 0)
        assert (collar.membership, collar.secure_state.command_counter) == (None, 0)


def test_refused_command_makes_the_collar_report_its_counter():
    collar = create_member()
    settle_collar(collar)
    send_command(collar, 1, SetMembership(None))
    assert collar.membership
    assert read_report(collar).command_counter == 1


def test_new_public_key_replaces_the_old_one():
    collar, new_key = create_member(), SigningKey(bytes(32))
    settle_collar(collar)
    send_command(collar, 2, SetPublicKey(new_key.public_key))
    assert read_report(collar).public_key_id == get_public_key_id(new_key.public_key)
    for version, signing_key in enumerate([new_key, SIGNING_KEY], 1):
        send_message(
            collar, build_signed_message(signing_key, GROUP, 1, plan_transfer(Assignment(version, SQUARE)))
        )
    assert collar.flash.active.version == 1


def test_new_collar_key_recovers_from_a_forged_counter():
    collar, (new_key, _), (_, dev_eui) = create_collar(), get_credentials(9), get_credentials(0)
    send_transfer(collar, plan_transfer(Assignment(1, SQUARE)))
    collar.reboot()
    send_command(collar, MAX_COMMAND_COUNTER, SetMembership(None))
    payload = send_command(collar, 5, SetCollarKey(new_key))
    assert new_key not in payload
    report = authenticate_report(collar.build_report(INSIDE, 80), new_key, dev_eui)
    assert (report.counter, report.command_counter) == (0, 5)
    receipt = report.active_receipt
    assert verify_receipt_tag(ReceiptKind.CONFIRMED, new_key, dev_eui, Assignment(1, SQUARE), receipt.tag)
    send_command(collar, 6, SetCollarKey(bytes(16)))
    assert collar.secure_state.command_counter == 5


def test_collar_stops_all_stimuli_at_its_pulse_limit_until_the_period_ends():
    collar = create_collar()
    collar.advance_time(1000)
    assert all(collar.give_stimulus(is_pulse) for is_pulse in (False, *[True] * 30))
    assert not any(collar.give_stimulus(is_pulse) for is_pulse in (True, False))
    collar.reboot()
    collar.advance_time(0)
    collar.advance_time(86_399)
    report = read_report(collar)
    assert report.condition.is_pulse_limit_reached
    assert (report.stimuli.cue_count, report.stimuli.pulse_count) == (1, 30)
    collar.advance_time(86_400)
    assert collar.give_stimulus(is_pulse=True)


def test_collar_reports_that_it_is_motionless():
    collar = create_collar()
    collar.motionless_since = 0
    flags = []
    for now in (14_399, 14_400):
        collar.advance_time(now)
        flags.append(read_report(collar).condition.is_motionless)
    assert flags == [False, True]
