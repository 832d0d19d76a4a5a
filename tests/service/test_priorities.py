from itertools import count

import pytest
from msgspec import structs

from cuesta.lorawan.events import DownlinkSent, Uplink
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import PORT, plan_transfer
from cuesta.protocol.report import ActiveSection, Containment, Receipt, Report, encode_report
from cuesta.protocol.tags import TAG_BYTES
from cuesta.protocol.v3.report import REPORT_PORT
from cuesta.service.webhooks.priorities import Classifier
from cuesta.service.webhooks.webhook import Priority
from tests.support.protocol_3 import INSIDE, OUTSIDE, SQUARE, create_collar, send_transfer

DEV_EUI = "0" * 16


def build_uplink(frame_counter, version=0, containment=Containment.CONTAINED, payload=None):
    report = Report(ActiveSection(Receipt(version, b"t" * TAG_BYTES), containment))
    return Uplink(DEV_EUI, "", 0.0, frame_counter, PORT, payload or encode_report(report), 0, 7, 125_000, [])


@pytest.fixture
def classifier():
    return Classifier()


def test_a_receipt_and_its_copies_are_durable_until_one_is_accepted(classifier):
    priority, receipts = classifier.classify_event(build_uplink(1, version=3))
    assert priority is classifier.classify_event(build_uplink(1, version=3))[0] is Priority.DURABLE
    classifier.record_receipts(DEV_EUI, receipts)
    assert classifier.classify_event(build_uplink(2, version=3))[0] is Priority.IDLE
    assert classifier.classify_event(build_uplink(2, version=3))[0] is Priority.COPY
    assert classifier.classify_event(build_uplink(3, 3, Containment.ESCAPED))[0] is Priority.DURABLE
    assert classifier.classify_event(build_uplink(4, version=4))[0] is Priority.DURABLE


def test_pending_collars_and_sent_events_rank_above_idle_reports(classifier):
    classifier.update_pending({DEV_EUI: True})
    assert classifier.classify_event(build_uplink(1))[0] is Priority.DELIVERY
    classifier.update_pending({DEV_EUI: False})
    assert classifier.classify_event(build_uplink(2))[0] is Priority.IDLE
    assert classifier.classify_event(DownlinkSent(DEV_EUI, 0.0))[0] is Priority.DELIVERY


def test_a_malformed_report_is_idle(classifier):
    assert classifier.classify_event(build_uplink(1, payload=b"\xff"))[0] is Priority.IDLE


@pytest.mark.parametrize("max_payload_bytes", [51, 11])
def test_protocol_3_receipts_and_escapes_are_durable_and_other_reports_idle(classifier, max_payload_bytes):
    collar, frame_counters = create_collar(), count()

    def classify_report(position=INSIDE):
        payload = collar.build_report(position, 80, max_payload_bytes)
        uplink = structs.replace(build_uplink(next(frame_counters), payload=payload), port=REPORT_PORT)
        priority, receipts = classifier.classify_event(uplink)
        if receipts:
            classifier.record_receipts(DEV_EUI, receipts)
        return priority

    send_transfer(collar, plan_transfer(Assignment(1, SQUARE)))
    assert classify_report() is Priority.DURABLE
    assert {classify_report() for _ in range(90)} == {Priority.IDLE}
    assert classify_report(OUTSIDE) is Priority.DURABLE
