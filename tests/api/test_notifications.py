"""Destinations, and the events for lasting states of collars. No test here sends a message."""

import time

import pytest

from cuesta.protocol.report import Containment, HandoverState
from cuesta.schema.notifications import DestinationRequest, Subscription
from cuesta.storage.gateways.links import GatewayContact, announce_silence, write_gateway_contacts
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.notifications.conditions import announce_conditions
from tests.support.api import EAST_PADDOCK, collect_items, expect_refusal

EMAIL_URL = "mailto://ana:hunter2@127.0.0.1?from=cuesta@example.com&to=ana@example.com"
REPORT_INTERVAL_S = 300


class Timeline:
    """Advances a ranch by report intervals, from a day ago."""

    def __init__(self, ranch):
        self._ranch = ranch
        self._age_s = 86_400
        self._event_count = 0

    async def advance(self, duration_s, dev_euis, **fields):
        """Let `dev_euis` report throughout `duration_s`, and return the type and DevEUI of each new event."""
        ranch = self._ranch
        for _ in range(duration_s // REPORT_INTERVAL_S):
            self._age_s -= REPORT_INTERVAL_S
            now = time.time() - self._age_s
            if dev_euis:
                contact = GatewayContact(ranch.id, ranch.id, now, now, None, None, None)
                await write_gateway_contacts(ranch.database, [contact])
            await announce_silence(ranch.database, {ranch.id: now})
            for dev_eui in dev_euis:
                await ranch.report_contact(dev_eui, age_s=self._age_s, gateway_id=ranch.id, **fields)
            await announce_conditions(ranch.database, {ranch.id: now}, {ranch.id: None})
        events = (await collect_items(ranch.client.list_events()))[self._event_count :]
        self._event_count += len(events)
        return [(event.type, event.dev_eui) for event in events]


async def test_a_dead_gateway_is_one_event_and_a_silent_collar_another(ranch):
    timeline = Timeline(ranch)
    first, second, third = ranch.dev_euis
    assert await timeline.advance(300, ranch.dev_euis) == []
    assert await timeline.advance(3600, []) == [("gateway_silent", None)]
    assert await timeline.advance(600, [first]) == [("gateway_recovered", None)]
    assert await timeline.advance(3600, [first, second]) == [("collar_silent", third)]
    assert await timeline.advance(300, ranch.dev_euis) == []
    assert await timeline.advance(1500, [first, second]) == []
    assert await timeline.advance(900, [first, second]) == [("collar_silent", third)]


async def test_a_low_battery_is_reported_again_only_after_it_has_recharged(ranch):
    timeline = Timeline(ranch)
    dev_eui = ranch.dev_euis[0]
    reported_levels = [
        level
        for level in (20, 15, 14, 22, 13, 30, 12)
        if await timeline.advance(300, [dev_eui], battery_percent=level) == [("battery_low", dev_eui)]
    ]
    assert reported_levels == [15, 12]


@pytest.mark.parametrize(
    "fields", [{"containment": Containment.NOT_ENTERED}, {"handover": HandoverState.OPEN}]
)
async def test_an_animal_that_stays_out_of_its_new_fence_for_two_hours_is_reported(ranch, fields):
    timeline = Timeline(ranch)
    dev_eui = ranch.dev_euis[0]
    assert await timeline.advance(6900, [dev_eui], **fields) == []
    events = await timeline.advance(1200, [dev_eui], **fields)
    assert events == [("animal_not_entered", dev_eui)]


@pytest.mark.parametrize(
    ("has_next_move", "containment", "expected_count"),
    [
        (False, Containment.NOT_ENTERED, 1),
        (False, Containment.CONTAINED, 0),
        (True, Containment.NOT_ENTERED, 0),
    ],
)
async def test_a_silence_only_defers_the_event_for_an_animal_that_has_not_entered(
    ranch, has_next_move, containment, expected_count
):
    timeline = Timeline(ranch)
    dev_eui, other_dev_eui, _ = ranch.dev_euis
    version = (await ranch.move_herd()).version
    events = await timeline.advance(
        6000, [dev_eui], containment=Containment.NOT_ENTERED, reported_version=version
    )
    if has_next_move:
        version = (await ranch.move_herd(EAST_PADDOCK)).version
    events += await timeline.advance(1500, [other_dev_eui])
    assert ("animal_not_entered", dev_eui) not in events
    events = await timeline.advance(300, [dev_eui], containment=containment, reported_version=version)
    assert events.count(("animal_not_entered", dev_eui)) == expected_count


async def test_an_open_handover_counts_only_half_an_hour_after_a_silence(ranch):
    timeline = Timeline(ranch)
    dev_eui, other_dev_eui, _ = ranch.dev_euis
    fields = {"handover": HandoverState.OPEN, "reported_version": (await ranch.move_herd()).version}
    events = await timeline.advance(600, [dev_eui], **fields)
    events += await timeline.advance(7200, [other_dev_eui])
    events += await timeline.advance(1200, [dev_eui], **fields)
    assert ("animal_not_entered", dev_eui) not in events
    assert ("animal_not_entered", dev_eui) in await timeline.advance(900, [dev_eui], **fields)


async def test_a_farmer_chooses_events_but_never_sees_a_url_or_a_secret(ranch):
    await ranch.admin.notifications.put_destination("ana", DestinationRequest(url=EMAIL_URL))
    request = DestinationRequest(
        url="http://127.0.0.1/hunter2", person_id=(await anext(ranch.admin.people.list_people())).id
    )
    hook = await ranch.admin.notifications.put_destination("hook", request)
    assert await ranch.admin.notifications.put_destination("hook", request) == hook
    saved = await ranch.client.notifications.update_subscription(
        "ana", Subscription(event_types=["herd_ready"])
    )
    assert (saved.service, saved.language, saved.event_types) == ("E-Mail", "en", ["herd_ready"])
    for method, path, body in [("GET", "", None), ("PATCH", "/hook", {}), ("POST", "/hook/test", None)]:
        reply = await ranch.send_request(method, f"/destinations{path}", body)
        assert reply.status < 300 and "hunter2" not in reply.text and hook.webhook_secret not in reply.text


@pytest.mark.parametrize(
    "url", ["hunter2", "nothing://hunter2", "tgram://hunter2", "https://hunter2:x", "a\0"]
)
async def test_an_invalid_url_is_refused_and_not_quoted(ranch, url):
    with expect_refusal(422, "invalid_request" if "\0" in url else "invalid_destination") as caught:
        await ranch.admin.notifications.put_destination("a", DestinationRequest.model_construct(url=url))
    assert "hunter2" not in str(caught.value)


async def test_prune_keeps_the_events_that_a_destination_has_not_received(ranch):
    await ranch.admin.notifications.put_destination("ana", DestinationRequest(url=EMAIL_URL))
    await Timeline(ranch).advance(300, ranch.dev_euis[:1], battery_percent=5)
    await prune_history(ranch.database, 3600)
    assert len(await collect_items(ranch.client.list_events())) == 1
    await ranch.admin.notifications.delete_destination("ana", confirm_discard=True)
    await prune_history(ranch.database, 3600)
    assert await collect_items(ranch.client.list_events()) == []


async def test_a_url_is_replaced_only_on_request_and_the_subscription_is_kept(ranch):
    put_destination = ranch.admin.notifications.put_destination
    await put_destination("ana", DestinationRequest(url=EMAIL_URL, language="es", event_types=["herd_ready"]))
    with expect_refusal(409, "destination_exists"):
        await put_destination("ana", DestinationRequest(url="http://127.0.0.1/a"))
    saved = await put_destination("ana", DestinationRequest(url="http://127.0.0.1/a", replace=True))
    assert (saved.language, saved.event_types) == ("es", ["herd_ready"])
    assert saved.webhook_secret
