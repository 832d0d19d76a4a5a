"""Known issues of notifications, as strict expected failures."""

import pytest

from tests.notifications.test_recipients import put_destination, report_escapes, send_messages
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug
from tests.support.api import create_sample_ranch, run_api_in_thread

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest.fixture
def server(create_database):
    with run_api_in_thread(create_database()) as running_server:
        yield running_server


@mark_open_bug()
async def test_the_unassigned_destination_of_a_revoked_person_gets_no_message_at_an_alert(server, receiver):
    """docs/reference/notifications.md#destinations: a person's destination ends with their access."""
    async with create_sample_ranch(server) as ranch:
        token = await ranch.admin.create_token("Luis")
        fields = {"person_id": token.person_id} if IS_CONTROL else {}
        await put_destination(ranch, "phone", receiver.email_url, **fields)
        await report_escapes(ranch, 0)
        assert "NZ-0" in receiver.join_texts()
        await ranch.admin.revoke_token(token.id)
        await send_messages(ranch)
        previous_count = len(receiver.emails)
        for collar_index in (1, 2):
            await report_escapes(ranch, collar_index)
    if message_count := len(receiver.emails) - previous_count:
        raise ViolationError(f"2 escapes after the revocation caused {message_count} messages")
