"""An alert counts as delivered only if each recipient's service has accepted all of it."""

import asyncio
import json
import threading
from datetime import UTC, datetime

import pytest

from cuesta.notifications.errors import DeliveryError, InvalidDestinationError
from cuesta.notifications.model import Notification, NotifiedEvent
from cuesta.notifications.send_threads import SendThreads
from cuesta.notifications.services import get_service_name, list_recipients, send_notification
from tests.reproductions.support.receivers import MailServer, Receiver

EMAIL_URL = "mailto://127.0.0.1:{port}?from=cuesta@farm.test&"
SMS_URL = f"twilio://AC{'a' * 32}:{'b' * 32}@15550100000"


def send_events(url, events=()):
    for recipient_key in list_recipients(url):
        send_notification(url, recipient_key, Notification("loma", "La Loma", "UTC", list(events)), "en")


@pytest.mark.parametrize(
    "url",
    [
        EMAIL_URL + "to=ana@farm.test&to=luis@farm.test",
        EMAIL_URL + "to=ana@farm.test,luis@cañada.test",
        EMAIL_URL + "to=ana@farm.test,luis.farm.test",
        EMAIL_URL + "to=ana@farm.test&cc=luís@farm.test",
        EMAIL_URL + "to=luís@farm.test",
        f"{SMS_URL}/15550100001/155",
        f"{SMS_URL}?to=15550100001,155",
    ],
)
def test_a_url_with_a_recipient_that_would_be_dropped_is_refused(url):
    with pytest.raises(InvalidDestinationError) as caught:
        get_service_name(url.format(port=25))
    assert "farm" not in str(caught.value) and "155" not in str(caught.value)


@pytest.mark.parametrize(
    "url",
    [
        EMAIL_URL + "to=ana@farm.test,Luis.Gil+cows@Farm.test",
        EMAIL_URL + "to=ana%40farm.test%2C%20luis%40farm.test,",
        EMAIL_URL + "to=Ana Gil <ana@farm.test>&bcc=Luis:luis@farm.test",
        f"{SMS_URL}?to=15550100001,15550100002&retry=2",
        "ntfys://127.0.0.1/barn/house",
        "tgram://123456789:abcdefg_hijklmnop/1001/1002",
        "slack://xoxb-1234-1234-abc124/#barn/#house",
    ],
)
def test_a_url_with_two_usable_recipients_is_accepted(url):
    assert get_service_name(url.format(port=25))
    assert len(list_recipients(url.format(port=25))) == 2


def test_a_saved_url_serves_its_usable_recipient_and_fails_for_the_other():
    server = MailServer()
    with pytest.raises(DeliveryError, match="entry 2 of `to=`"):
        send_events(EMAIL_URL.format(port=server.server_address[1]) + "to=ana@farm.test,luis.farm.test")
    assert server.delivered_addresses == ["ana@farm.test"]


@pytest.mark.parametrize(("status", "option"), [(301, ""), (302, "redirect=yes"), (500, "optional=yes")])
def test_only_the_services_acceptance_is_a_delivery(status, option):
    target = Receiver()
    proxy = Receiver(lambda _: (status, {"Location": f"http://{target.address}/"}))
    with pytest.raises(DeliveryError):
        send_events(f"ntfy://{proxy.address}/alerts?mode=private&{option}")
    assert (len(proxy.requests), target.requests) == (1, [])


@pytest.mark.parametrize("escape_count", range(10, 100, 10))
def test_a_message_that_grows_by_escaping_keeps_its_last_section(escape_count):
    receiver, now = Receiver(), datetime.now(UTC)
    events = [
        NotifiedEvent(
            sequence=index,
            type="animal_outside" if index else "battery_low",
            occurred_at=now,
            dev_eui="0" * 16,
            animal_id=f"ES-0810-{index:04d}",
            herd_id="cows",
            edit_id=None,
            details={},
        )
        for index in range(escape_count + 1)
    ]
    send_events(f"rocket://{'a' * 17}/{'b' * 48}@{receiver.address}/#alerts", events)
    [body] = receiver.list_bodies()
    assert "battery" in json.loads(body)["text"].lower()


async def test_sends_that_never_end_fail_and_block_no_other_recipient():
    threads, is_released, started_indexes = SendThreads(), threading.Event(), []

    async def send_slowly(index):
        with pytest.raises(DeliveryError):
            await threads.run_send(index, lambda: started_indexes.append(index) or is_released.wait(), 0.1)

    try:
        for _ in range(2):
            await asyncio.gather(*map(send_slowly, range(40)))
        assert await threads.run_send("healthy", lambda: 7, 60) == 7
        assert sorted(started_indexes) == [*range(40)]
    finally:
        is_released.set()
