"""An unassigned address can be that of someone who has left."""

import pytest

from tests.notifications.test_recipients import put_destination, report_escapes, send_messages
from tests.support.api import create_sample_ranch, run_api_in_thread

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest.fixture
def server(create_database):
    with run_api_in_thread(create_database()) as running_server:
        yield running_server


async def test_the_unassigned_destination_of_a_revoked_person_gets_no_message_at_an_alert(server, receiver):
    """docs/reference/notifications.md#destinations: a person's destination ends with their access."""
    async with create_sample_ranch(server) as ranch:
        token = await ranch.admin.create_token("Luis")
        await put_destination(ranch, "phone", receiver.email_url)
        await report_escapes(ranch, 0)
        assert "NZ-0" in receiver.join_texts()
        await ranch.admin.revoke_token(token.id)
        await send_messages(ranch)
        assert (len(receiver.emails), receiver.join_texts().count("gets no alerts until")) == (2, 1)
        for collar_index in (1, 2):
            await report_escapes(ranch, collar_index)
    assert len(receiver.emails) == 2
