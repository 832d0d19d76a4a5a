"""Group delivery to collars whose reports are lost."""

from unittest.mock import Mock

import pytest

from cuesta.lorawan.events import Reception
from cuesta.reconciler.groups import frame_choice
from cuesta.reconciler.groups.member_belief import MemberBelief, ReportLoss
from tests.reconciler.test_groups import Herd, find_idle_burst_s

FULL_CHANNELS = (
    "fleet.collar_count=250",
    "radio.channel_count=3",
    "radio.min_spreading_factor=11",
    "collar.enforce_duty_cycle=false",
)


def drop_webhooks(herd, dev_eui):
    handle_webhook = herd.run._handle_webhook

    def handle_other_webhook(webhook):
        if webhook.dev_eui == dev_eui:
            herd.run.cell.complete_webhook(webhook, succeeded=False)
        else:
            handle_webhook(webhook)

    herd.run._handle_webhook = handle_other_webhook


def test_belief_follows_frames_and_unheard_bursts():
    loss = ReportLoss(progress=0.5, other=0.25)
    belief = MemberBelief(2, is_polling=False)
    assert belief.idle_probability == belief.unfinished_probability == 1
    for _ in range(2):
        belief.end_round(0.5, 0.0, receipt_count=1, prompted_receipt_count=4)
        belief.record_unheard_burst(False, loss)
    # The weights are 8 for no fragment, 1 for one fragment, and 0.5 for a lost receipt.
    assert belief.idle_probability == 0
    assert belief.unfinished_probability == pytest.approx(1 / 9.5)
    assert belief.last_receipt_probability == pytest.approx(0.5 / 9.5)
    belief.end_round(0.0, 1.0, receipt_count=1, prompted_receipt_count=4)
    belief.record_unheard_burst(True, loss)
    assert belief.idle_probability == pytest.approx(2 / 2.625)
    assert belief.last_receipt_probability == 0  # Three prompted receipts remain.


def test_unheard_member_that_missed_its_first_fragment_gets_data_besides_prompts(monkeypatch):
    monkeypatch.setattr(frame_choice, "MAX_FRAGMENT_BYTES", 0)  # No fragment has room for an address.
    herd = Herd("radio.frame_loss_probability=0")
    (edit,) = herd.edits
    firmware = herd.advance(edit.at_s).firmwares[0]
    drop_webhooks(herd, firmware.dev_eui)
    herd.run.save_edit(edit, edit.fence)
    burst_s = find_idle_burst_s(herd, edit.at_s)
    with monkeypatch.context() as patch:
        patch.setattr(firmware, "receive_group_frame", lambda payload, now: False)
        herd.advance(burst_s + 250)
    assert not firmware._group_receiver.has_partial_transfer
    herd.advance(burst_s + 330)
    assert firmware._group_receiver.has_partial_transfer


def test_member_that_missed_a_frame_prefers_a_gateway_that_has_heard_it():
    coverage = Mock(accuracies={"heard": 1.0, "other": 1.0}, predict_success=lambda *_: 1.0)
    collar = Mock(receptions=(Reception("heard", -100, 10),))
    need = Mock(transfer=Mock(collar=collar, tried_gateway_ids={"heard"}))
    for need.transfer.miss_count, expected_id in enumerate(["other", "heard"]):
        arrivals = {each: frame_choice.predict_arrival(coverage, need, each) for each in coverage.accuracies}
        assert max(arrivals, key=arrivals.get) == expected_id


@pytest.mark.parametrize(("group_fraction", "is_member"), [(1, True), (0.8, False)])
def test_compact_group_has_a_set_up_ready_for_a_collar_that_was_never_heard(group_fraction, is_member):
    herd = Herd(*FULL_CHANNELS, f"collar.group_fraction={group_fraction}")
    dev_eui = herd.collars[0].record.dev_eui
    drop_webhooks(herd, dev_eui)
    herd.advance(-7200 + 700)
    assert all(state.group.schedule.is_compact for state in herd.roster.groups.values())
    assert herd.roster.groups and (dev_eui in herd.roster.members) == is_member
