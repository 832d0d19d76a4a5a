"""An ingress that cannot read all webhooks in time refuses reports before it parses them."""

from unittest.mock import Mock

import pytest

from cuesta.ingress.request_heads import HttpRequest
from cuesta.ingress.routes import IngressRoutes
from cuesta.integrations.dialect import Dialect
from cuesta.protocol.fragment import PORT
from cuesta.protocol.report import ActiveSection, Containment, Receipt, Report, encode_report
from cuesta.protocol.tags import TAG_BYTES
from cuesta.service.settings import AcceptedTokens
from cuesta.service.webhooks.endpoint import WebhookEndpoint
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.priorities import Classifier
from cuesta.service.webhooks.sources import WebhookSources
from cuesta.service.webhooks.webhook import Priority
from tests.support.uplinks import encode_uplink_copies

PENDING_EUI, IDLE_EUI = "A" * 16, "B" * 16


def test_only_a_lasting_backlog_causes_refusals_and_they_end_after_a_tick_without_any(monkeypatch):
    endpoint = Mock()
    routes = IngressRoutes(endpoint, Mock())
    polls = [
        (0.0, True, None),
        (1.4, True, None),
        (1.45, False, None),
        (2.0, True, None),
        (3.6, True, Priority.IDLE),
        (4.3, True, Priority.DELIVERY),
        (4.4, False, None),
        (4.42, True, Priority.IDLE),
        (4.5, False, None),
        (4.6, False, None),
        (7.0, True, None),
        (8.0, True, None),
    ]
    monkeypatch.setattr("cuesta.ingress.routes.time", clock := Mock())
    for now, is_behind, expected in polls:
        clock.monotonic.return_value = now
        routes.record_poll(is_behind)
        assert endpoint.refused_priority is expected, now


@pytest.mark.parametrize(
    ("duration_s", "expected"),
    [
        (1.0, [Priority.IDLE, Priority.DELIVERY, Priority.DURABLE, Priority.DURABLE]),
        (2.0, [Priority.DELIVERY, Priority.DURABLE, Priority.DURABLE]),
        (60.0, [Priority.DURABLE, Priority.DURABLE]),
    ],
)
def test_receipts_and_escapes_pass_any_backlog(monkeypatch, duration_s, expected):
    classifier, outcomes, webhooks, connection = Classifier(), OutcomeCounts(), [], Mock()
    classifier.update_pending({PENDING_EUI: True})
    sources = WebhookSources(Dialect.TTS, AcceptedTokens("token"))
    routes = IngressRoutes(WebhookEndpoint(sources, classifier, webhooks.append, outcomes), Mock())
    monkeypatch.setattr("cuesta.ingress.routes.time", Mock(monotonic=iter([0.0, duration_s]).__next__))
    routes.record_poll(True)
    routes.record_poll(True)
    reports = [
        (IDLE_EUI, 0, Containment.CONTAINED),
        (PENDING_EUI, 0, Containment.CONTAINED),
        (IDLE_EUI, 3, Containment.CONTAINED),
        (IDLE_EUI, 0, Containment.ESCAPED),
    ]
    for counter, (dev_eui, version, containment) in enumerate(reports):
        payload = encode_report(Report(ActiveSection(Receipt(version, b"t" * TAG_BYTES), containment)))
        [body] = encode_uplink_copies("north", dev_eui, 1.8e9, counter, payload, 7, [("gateway", -90)], PORT)
        headers = {b"authorization": b"Bearer token"}
        routes.handle_request(HttpRequest(b"POST", b"/v1/webhooks/tts/north", headers, body), connection)
    assert [webhook.priority for webhook in webhooks] == expected
    refusal_count = len(reports) - len(expected)
    assert [call.args[0].status for call in connection.respond.call_args_list] == [503] * refusal_count
    assert outcomes.counts["overloaded"] == refusal_count
