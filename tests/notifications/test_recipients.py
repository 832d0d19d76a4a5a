"""The notifier against local receivers, with each recipient made due instead of awaited."""

import json
from importlib.metadata import requires

import pytest
import pytest_asyncio
from packaging.requirements import Requirement

from cuesta.node.workers.notifier import Notifier
from cuesta.notifications.services import list_recipients
from cuesta.schema.collars import CollarUpdate
from cuesta.schema.notifications import DestinationRequest, Subscription
from cuesta.schema.people import TokenRequest
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.notifications import outbox
from cuesta.storage.ranches.event_log import NewEvent, append_events
from tests.support.api import (
    EAST_PADDOCK,
    collect_items,
    create_sample_ranch,
    expect_refusal,
    run_api_in_thread,
)

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest.fixture(scope="module")
def server(create_database):
    with run_api_in_thread(create_database()) as running_server:
        yield running_server


@pytest_asyncio.fixture(loop_scope="module")
async def ranch(server):
    async with create_sample_ranch(server) as sample:
        yield sample
        for destination in await collect_items(sample.admin.notifications.list_destinations()):
            await sample.admin.notifications.delete_destination(destination.id, confirm_discard=True)


async def put_destination(ranch, destination_id, url, **fields):
    return await ranch.admin.notifications.put_destination(
        destination_id, DestinationRequest(url=url, **fields)
    )


async def send_messages(ranch, attempt_count=1):
    notifier = Notifier(ranch.database, ranch.server.clock, BackgroundTasks())
    for _ in range(attempt_count):
        async with ranch.database.write() as connection:
            await connection.execute("UPDATE recipients SET next_attempt_at = now()")
        await notifier.serve_recipients(
            await outbox.lease_recipients(ranch.database, [ranch.id], 1), [ranch.id]
        )


async def report_escapes(ranch, collar_index=0, count=1):
    details = {"position": [-4.5, 40.2]}
    event = NewEvent(ranch.id, "animal_outside", ranch.now, ranch.dev_euis[collar_index], None, details)
    async with ranch.database.write() as connection:
        await append_events(connection, [event] * count)
    await send_messages(ranch)


@pytest.mark.parametrize("separator", [",", "&cc="])
async def test_a_refused_mailbox_neither_blocks_nor_repeats_the_messages_of_another(
    ranch, receiver, separator
):
    receiver.refused_addresses = {"absent@example.com"}
    await put_destination(ranch, "family", f"{receiver.email_url}{separator}absent@example.com")
    for index in range(3):
        await report_escapes(ranch, index)
    await put_destination(ranch, "family", f"{receiver.email_url}{separator}luis@example.com", replace=True)
    await send_messages(ranch)
    for address in ("ana@example.com", "luis@example.com"):
        assert [receiver.join_texts(address).count(f"NZ-{index}") for index in range(3)] == [1, 1, 1]


async def test_a_refused_topic_does_not_repeat_the_message_of_another(ranch, receiver):
    receiver.status_lines = ["403 Forbidden", "200 OK", "200 OK"]
    await put_destination(
        ranch, "push", f"ntfy://{receiver.http_address}/secret-barn/secret-house?mode=private"
    )
    await report_escapes(ranch)
    await send_messages(ranch, 2)
    refused, accepted, repeated = (json.loads(body)["topic"] for body, _ in receiver.webhooks)
    assert refused == repeated != accepted
    assert (
        "secret" not in (await ranch.server.send_request("GET", f"/v1/ranches/{ranch.id}/destinations")).text
    )


@pytest.mark.parametrize(
    "url",
    [
        f"twilio://AC{'a' * 32}:{'b' * 32}@15550100000/15550100001/15550100002",
        "tgram://123456789:abcdefg_hijklmnop/1001/1002",
        "slack://xoxb-1234-1234-abc124/#barn/#house",
    ],
)
async def test_each_phone_chat_and_channel_of_a_url_is_a_recipient(url):
    assert len(set(list_recipients(url).values())) == 2


async def test_a_permanent_failure_is_shown_to_the_owner_and_told_to_the_others_once(ranch, receiver):
    receiver.refused_addresses = {"absent@example.com"}
    await put_destination(ranch, "family", f"{receiver.email_url},absent@example.com")
    await report_escapes(ranch)
    await send_messages(ranch, outbox.PERMANENT_FAILURE_COUNT + 2)
    assert receiver.join_texts().count("A recipient of family keeps failing") == 1
    [destination] = await collect_items(ranch.admin.notifications.list_destinations())
    assert destination.is_failing
    assert [each.label for each in destination.recipients if each.last_error] == ["absent@example.com"]
    assert "absent" not in (await ranch.send_request("GET", "/destinations")).text

    receiver.refused_addresses = set()
    await send_messages(ranch)
    assert "NZ-0" in receiver.join_texts("absent@example.com")
    assert not (await collect_items(ranch.admin.notifications.list_destinations()))[0].is_failing


async def test_undelivered_alerts_are_discarded_only_if_that_is_confirmed(ranch, receiver):
    receiver.refused_addresses = {"ana@example.com"}
    notifications = ranch.admin.notifications
    await put_destination(ranch, "office", receiver.email_url)
    await report_escapes(ranch, count=2)
    with expect_refusal(409, "undelivered_events"):
        await notifications.delete_destination("office")
    [destination] = await collect_items(notifications.list_destinations())
    assert destination.undelivered_count == 2
    await notifications.delete_destination("office", confirm_discard=True)
    assert (await anext(ranch.admin.people.list_access_log())).details == {"discarded_count": 2}


async def test_messages_shrink_until_each_receiver_accepts_them(ranch, receiver):
    receiver.max_email_size = 1500
    receiver.max_webhook_size = 1000
    await put_destination(ranch, "mail", receiver.email_url)
    hook = await put_destination(ranch, "hook", receiver.webhook_url)
    await report_escapes(ranch, count=30)
    assert [event["sequence"] for event in receiver.list_events(hook.webhook_secret)] == [*range(1, 31)]
    await send_messages(ranch, 3)
    assert len(receiver.emails) == 1


async def test_a_service_for_text_messages_gets_one_part(ranch, receiver, monkeypatch):
    monkeypatch.setattr("apprise.plugins.custom_json.NotifyJSON.body_maxlen", 160)
    monkeypatch.setattr("apprise.plugins.custom_json.NotifyJSON.title_maxlen", 0)
    await put_destination(ranch, "phone", f"json://{receiver.http_address}")
    await report_escapes(ranch, count=300)
    [text] = [json.loads(body)["message"] for body, _ in receiver.webhooks]
    assert "Animal escaped (300): NZ-0" in text and text.endswith(", ...")


async def test_mentions_and_links_in_names_reach_a_chat_as_text(ranch, receiver):
    markup = "@channel <!here> [a](http://example.com)"
    await ranch.client.update_collar(ranch.dev_euis[0], CollarUpdate(animal_id=markup))
    await ranch.send_request("PUT", "", {"name": markup})
    receiver.status_lines = ["200 OK"]
    await put_destination(ranch, "chat", f"mmost://{receiver.http_address}/token")
    await report_escapes(ranch)
    [text] = [json.loads(body)["text"] for body, _ in receiver.webhooks]
    assert text.count("channel") == 2 and "https://www.openstreetmap.org/" in text
    assert not any(each in text for each in ("@", "<", "](", "http://"))


@pytest.mark.parametrize("column", ["revoked_at", "expires_at"])
async def test_notifications_end_with_the_last_device_of_their_person(ranch, receiver, column):
    await put_destination(ranch, "ana-email", receiver.email_url)
    [ana] = await collect_items(ranch.admin.people.list_people())
    await ranch.admin.revoke_token((await ranch.admin.people.create_token(TokenRequest(person_id=ana.id))).id)
    await report_escapes(ranch, 0)
    async with ranch.database.write() as connection:
        await connection.execute(f"UPDATE tokens SET {column} = now() WHERE ranch_id = $1", ranch.id)
    successor = await ranch.admin.create_token("Ana")
    await report_escapes(ranch, 1)
    await ranch.admin.notifications.update_subscription(
        "ana-email", Subscription(person_id=successor.person_id)
    )
    await report_escapes(ranch, 2)
    assert [f"NZ-{index}" in receiver.join_texts() for index in range(3)] == [True, False, True]


@pytest.mark.parametrize("column", ["revoked_at", "expires_at"])
async def test_an_unassigned_destination_gets_no_details_after_someone_has_left(ranch, receiver, column):
    await ranch.admin.revoke_token((await ranch.admin.create_token("Left earlier")).id)
    await ranch.admin.create_token("Luis")
    await put_destination(ranch, "phone", receiver.email_url)
    hook = await put_destination(ranch, "hook", receiver.webhook_url, person_id=None)
    await report_escapes(ranch, 0)
    async with ranch.database.write() as connection:
        await connection.execute(f"UPDATE tokens SET {column} = now() WHERE name = 'Luis'")
    await report_escapes(ranch, 1)
    await send_messages(ranch, 2)
    assert [receiver.join_texts().count(text) for text in ("NZ-0", "NZ-1", "gets no alerts until")] == [
        1,
        0,
        1,
    ]
    assert len(receiver.list_events(hook.webhook_secret)) == 2

    await ranch.admin.notifications.update_subscription("phone", Subscription(person_id=None))
    await send_messages(ranch)
    assert [receiver.join_texts().count(text) for text in ("NZ-0", "NZ-1")] == [1, 1]


async def test_the_notifications_of_a_member_of_the_staff_end_with_their_access(ranch, receiver):
    token = (await ranch.server.send_request("POST", "/v1/staff/tokens", {"name": "Marta"})).json
    await put_destination(ranch, "on-call", receiver.email_url, person_id=token["person_id"])
    await report_escapes(ranch, 0)
    await ranch.server.send_request("DELETE", f"/v1/staff/tokens/{token['id']}")
    await report_escapes(ranch, 1)
    assert len(receiver.emails) == 1


async def test_a_farmer_changes_only_their_own_notifications(ranch, receiver):
    await ranch.admin.create_token("Luis")
    for destination_id in ("ana", "luis", "office"):
        await put_destination(ranch, destination_id, receiver.email_url)
    notifications = ranch.client.notifications
    silence = Subscription(event_types=[])
    for destination_id, request in [
        ("luis", silence),
        ("office", silence),
        ("ana", Subscription(person_id=None)),
    ]:
        with expect_refusal(403, "forbidden"):
            await notifications.update_subscription(destination_id, request)
    assert (await notifications.update_subscription("ana", silence)).event_types == []


async def test_an_emergency_release_is_announced_and_its_dry_run_is_not(ranch, receiver):
    await ranch.move_herd()
    await put_destination(ranch, "office", receiver.email_url)
    for path in ("/release?dry_run=true", "/release"):
        assert (await ranch.send_request("POST", path)).status < 300
    await send_messages(ranch)
    assert receiver.join_texts().count("Ana removed every fence") == 1


@pytest.mark.parametrize("is_still_ready", [True, False])
async def test_a_delayed_herd_ready_is_sent_only_while_it_is_true(ranch, receiver, is_still_ready):
    await put_destination(ranch, "office", receiver.email_url)
    await ranch.acknowledge_edit(await ranch.move_herd())
    await ranch.check_rollouts()
    if not is_still_ready:
        await ranch.move_herd(EAST_PADDOCK)
    await send_messages(ranch)
    assert ("Herd ready" in receiver.join_texts()) == is_still_ready


async def test_the_package_excludes_versions_of_apprise_without_timeouts():
    [requirement] = [each for each in map(Requirement, requires("cuesta")) if each.name == "apprise"]
    assert "1.9.9" not in requirement.specifier


async def test_webhooks_without_events_have_different_ids(ranch, receiver):
    await put_destination(ranch, "hook", receiver.webhook_url, person_id=None)
    for _ in range(2):
        await ranch.admin.notifications.request_test_message("hook")
        await send_messages(ranch)
    assert len({headers["webhook-id"] for _, headers in receiver.webhooks}) == 2
